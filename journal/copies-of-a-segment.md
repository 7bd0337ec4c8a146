# Each twin and hedge of a segment takes another name, and they stop when the link is full

**Status:** stands.

## A store node that hangs

**The problem.** A name decides which store node holds an object. Twins and hedges had the first attempt's name, so with one node of 20 hung, every twentieth segment hung with all its
attempts. Commits are in order, so each held up its lanes until its 8 s were over. With claims it would also cost a cut.

| Option | |
|---|---|
| Give the segment up, and encode it again under a new name | Only argued. Its claims name it, so that takes a cut and two more round trips |
| **Eight names for one segment.** The claim names the first, and the entry the one that was stored | Built. `objstore.PutAny` passes over names whose endpoint has been tried, or is avoided |

`bench/shape --zones --stores 20 --store-change 5:3:mode/hang` with 10,000 events/s, one run of 45 s on four busy cores: send to ack 264 / 657 ms (p50 / p99), and no event took over 1.8 s to its consumer.
None was refused, and there was no cut. In virtual time and without twins, no PUT takes a second, for under 1.1 requests each.
**Tables still stall** while the node hangs (52 s in that run), since their objects have one name each.

**The cost.** A twin that lands is now a second object until it is swept. So `log/` holds up to twice the bytes, and its listings up to twice the names.

## A link without room for twins

**The problem.** Twins stopped once most calls in 3 s were slow, which takes up to 6 s to find, and were tried again after 30 s. The queue that each trial left took most of those 30 s to drain.
`TestCopiesAddFewBytesOnALinkWithoutRoomForTwins` sends ten segments of 1 MiB a second through a shared link, for five minutes of virtual time. The figures are PUTs that took over a second, of 3,000.

| The link is full, without copies, to | 60% | 80% | 90% | Bytes added | p99 of a PUT on `spells` |
|---|---|---|---|---|---|
| Before | 572 | 1,329 | 1,974 | 9 to 18% | 664 ms, in [flush-pace](flush-pace.md) |
| Stop after three slow PUTs have ended | 0 | 240 | 823 | 3 to 4% | |
| Stop once two under way are slow | 0 | 0 | 39 to 80 | 2 to 5% | 835: all that twins gain there is lost |
| Stop once one has ended late and in order, and the next is slow | 0 | 0 | 0 to 39 | 1 to 3% | 710 |
| **That, with trials counted in twins, and a long fullness counted as two** | **0** | **0** | **0 to 18** | **1 to 2%** | **710** |

While the link is full, only a PUT that a later one has overtaken is hedged. On `standard` and `storm` nothing changes.

**Wrong guesses.** For the late PUTs that were left at 90% we blamed hedges in a standstill, then neighbours that end out of order, and then the number of twins in a trial. None of the three fixes helped,
and one twin at a time added 21% of bytes at one of the loads, since the link then never seemed full. A trace showed the cause: the older rule kept twins off for 30 s, and by then this one had forgotten the link.
