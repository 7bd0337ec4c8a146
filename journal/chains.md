# Chains: names that a restore can take

**Status:** stands.

## The problem

Two known losses rested on something that Tarn could not check.

- [A frozen node](bugs/frozen-node-acknowledges-after-a-restore.md) acknowledged events after a restore, if the store's server that dated its PUT was behind. A look after each PUT cured that, and doubled the latency.
- [A stale listing](bugs/a-short-listing-hides-an-old-catalog.md) hid the images and segments that would have given away a catalog that was put back.

Both come from names that nobody can guess. If a restore can guess a writer's next name, it can take it first, and the writer's `If-None-Match: *` fails. If a check can guess it, it needs no listing.

A third problem is in the same names. They began with the generation, so all requests went to the end of one range of keys, and Amazon allows 3,500 PUTs and 5,500 GETs a second for a range.

## What makes it hard

A name has four parts that vary: the number, one of eight copies, whether it holds late claims, and the generation. The first three are bounded. The generation is not: the old catalog may go on counting.
And the sweep deletes the very segments from which the next names would be guessed.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| Take the generation out of the name | The sweep, the commit's fence, restore and repair all read it from there |
| No registration. A segment covers the next few numbers in its own generation and the next two, and any other needs a look after its PUT | The simplest, and our first choice. But the first event after three quiet seconds pays a round trip, and no search by name can cross such a gap. It is also **unsafe**: see below |
| Register each run of names, all of which the restore takes | A run of 5 s is 100 numbers, so 3,200 fences for the last two runs of a writer, and 770,000 for 240 |
| A window that blocks | A writer whose four PUTs hang would stop, though the store takes others. Overload would feed on that |
| One chain for the whole cluster | Writers that wake together would take turns at one name, a round trip each |
| **Segments cover segments within a generation, and a small conditional *link* beside the first names each new one** | |

## The choice

The rules are in [the package's comment](../internal/state/chain/chain.go).

- **The window is judged when a PUT is answered, and not when it is sent.** PUTs end roughly in order, so four numbers do however many are in flight. A segment that finds itself uncovered stores a link, and pays a round trip.
- **A name keeps its generation for up to five.** That makes one link in 5 s for a busy writer. The lag comes out of the time that a segment has for its commit, so it is at most a fifth of the horizon's trail.
  We did not name segments ahead of the generation instead: restore and repair take it that no segment is.
- **A refusal is not yet a fence.** After a 412 the client reads the object, and its own bytes are a success. After a 409, which Amazon gives when a delete overtakes the upload, it tries again.
- **A fence has seven bytes, and not none.** A listing tells it from a segment by its size. If it were empty, a segment that had lost all its bytes would be passed over in silence.
- **Fences stay for good.** The lease stays too: it stops a living node before the restore walks, and it is all that guards images of entries, a node whose links are lost, and a node of level 5.
- **A hash digit follows `log/`.** One listing still covers all sixteen ranges, and skips ahead only after a page of unwanted names. A listing for each range would have cost an idle cluster a request a second.

**Images are not numbered; stamps are.** An image's name tells its kind, revisions and generation, and every reader goes by that. So a small object beside it says "the catalog has reached this revision", under the next number.
Only what something confirmed rests on gets one: each image but those that have [only claims](numbered-stamps.md), the images before a sweep, a new chain, and a deletion of links.
This is the "empty object, numbered by a count" that we had rejected for its gaps. Create-if-absent closes those, since nobody tries a number before the one below is known to be stored.

A chain's first link cannot be guessed, so a roll-forward does need one listing. It accepts that only if it has the newest numbered stamp. That proves nothing against a store that drops single old names at will, only against one that is behind.

## Notes and images

At first both were outside the chains. So a frozen node could still confirm a commit or a change, and a stale listing could hide commits. Each node now has a second chain, *of keys*.

| Option | Why not |
|---|---|
| A link for each note | Doubles their PUTs |
| Notes in generations, as segments are | A note could go only once the horizon had passed it, so they would pile up while no compactor runs. Each would need a read of the horizon |
| A fixed ceiling, such as the next multiple of 4,096 revisions | A large cluster passes several a second, and a small one would keep thousands of notes |
| Find hidden images by walking the links | It must come before any stamp, so in every node's check: 240 nodes would each walk 240 chains as they start |
| Number only the images that have a new or a deleted group | A commit whose note failed is confirmed by an image too |
| **A ceiling on the revision in place of the generation, guessed from the last run. A link and a numbered stamp beside each image of keys** | |

Only the last was built.

- **The transcript passing a ceiling does what the horizon does.** A note follows its commit, so the commit compares nothing. A chain's life is counted in revisions too.
- **A ceiling should last 5 s.** It is at most eight times the last run's revisions ahead, and is given up after 10 s. A writer's first note has no headroom.
- **The last notes of a cluster that falls idle are below their ceiling,** and nothing moved the transcript past it, so they stayed. The recorder now moves it, without an image, once the catalog has got there.
- **An image is named by a link, with all its eight names.** A restore takes those names unless it has listed one of them.
- **Each epoch has its own chains,** since a restore begins the revisions again.

## Cost

| | |
|---|---|
| A segment, in virtual time with PUTs of 50 ms | 50 ms, at 40 a second and after ten idle minutes. With real latencies, the first of a run waits for the slower of two PUTs |
| Links of a busy writer | 12 a minute, each with a twin, beside 300 to 1,200 segments. A writer with one segment every 5 s or more doubles its PUTs |
| A restore | 72 fences for a writer. For 240 that is 17,000 PUTs, by arithmetic |
| A roll-forward | The same 72 as GETs, and a dozen links, for each busy writer. That about doubles its requests at the peak. Not measured |
| A note, in virtual time | 50 ms. Ten a second for a minute took 15 links, at 1 and at 500 revisions for each. A writer with one note every 5 s or more may double its PUTs |
| The transcript | A link with its twin and a numbered stamp for each image of keys, beside it. That is up to 7.5 more PUTs a second for the cluster, by arithmetic |
| Chains of keys in a restore or a roll-forward | About 40 more names for each node, and its recent links |
| A check of the catalog | 24 GETs, beside its listings |

On real processes, chains of keys cost commits nothing that shows. These are commits a second of `bench/commits/commits.py --seconds 8`, with three brokers and three catalog members on four shared cores, in alternate runs.

| One librdkafka consumer | Without | With |
|---|---|---|
| Waits for each, `bucket` | 8, 9 | 8, 9 |
| Waits for each, `catalog` | 358, 438 | 545, 432 |
| In the background, at 10,000 events a second | 9,826, 9,875 | 9,852, 9,883 |

moto and gofakes3 both honour the condition. Amazon was not tried. A broker tests it as it starts, and a restore before its first step, since on a store that ignores it a fence could replace a segment.

## The model

[test/model/chains](../test/model/chains) has one writer with a window of one, both clusters' sweeps with deletions that come late, and a walk that goes one request at a time.
It has twins, late names, and three buckets of which two must have a segment and one is lost. There the links are in a bucket that is not lost. A second model has the numbered stamps.
Notes and images are the same model with revisions, and with a listing that is stale by any amount.
Each of the 25 rules is left out in turn, and each gives a counterexample.

| Search | Segments, links, generations | States |
|---|---|---|
| The window | 3, 2, 1 | 39,523 |
| Twins and late names | 2, 1, 1 | 150,563 |
| Three buckets | 2, 1, 1 | 42,886 |
| The sweep | 2, 2, 3 | 303,211 |
| A stale listing | 2, 2, 2 | 14,259 |
| Stamps | | 6,910 |
| Notes, swept | 2, 2, 2 | 1,662,651 |
| Notes, swept, and a stale listing | 2, 2, 2 | 2,039,649 |
| Images, swept | 2, 2, 2 | 556,291 |
| With `-large`: three segments, swept | 3, 1, 2 | 713,221 |
| Three links, swept | 2, 3, 2 | 2,254,841 |
| Twins, swept | 2, 2, 2 | 4,356,007 |
| Three buckets, swept | 2, 1, 2 | 5,953,691 |
| Twins and a stale listing | 2, 2, 2 | 332,407 |
| Four stamps | | 95,223 |

With late names added to the last but one, the search ran out of 9 GB, and gave no result.

It leaves out lost and damaged objects. A writer whose last link is one of those is guarded by its lease alone.

## Wrong guesses

The first three we found by argument, and the model confirms them. Most others were found by the transcript's own tests.

- **That a segment may cover the next generation, if the sweep leaves a margin.** The sweep deletes a segment, and the next lands unseen. That one is too old to be committed, but it covers a third that is not.
- **That a chain may be forgotten some time after its last link.** Links creep forward in the same way. So a chain's life is counted from its birth, and a writer begins a new one every half hour.
- **That the sweep may check for a restore and then list.** It could then delete the link that the restore is about to ask for, and the restore would fence a name that the writer has passed.
- **That nodes which number stamps at once would seldom meet.** They meet whenever the transcript's turn passes, and each meeting cost two round trips: a change waited 322 ms, where 200 are allowed. A count in the catalog now gives each call another copy.
- **That a check may follow the numbers to their end.** A node with a slow store never caught up with a busy cluster. One stamp that the catalog lacks is enough.
- **That a round trip more or less does not matter as a node starts.** Asking for the newest number before the listing made a compactor on a store of 1.5 s miss its first file by a test's 30 s. They now go together.
- **That the images before a sweep always bring a new numbered stamp.** If nothing was committed, they do not. An idle writer woke, the sweep deleted its old links, and a stale listing that showed only those hid its segments.
  The model had never had a sweep and a stale listing at once. We saw it in designing the notes' sweep, and `TestAStaleListingHidesNoWriterWhoseListedLinksAreSwept` then lost an event. Both sweeps now number a stamp after their listing.
- **That the search for notes could list links and notes in turn.** With listings of 800 ms, 240 nodes took 3.6 s to commit again, where a test allows 3.2. They go together, beside the search for segments.
- **That every roll-forward may walk the chains of keys.** Those two round trips made the same compactor miss its first file again, at 31 s. A catalog without groups needs no notes, and skips the walk.
- **That its size tells a fence among images too.** A test damages every image to seven bytes, and their names are still evidence. Unless all eight names have that size, a listing of images now reads them.
- **That a restore should stop at a name which the store neither frees nor serves.** It has always waited for a hidden image, and then done without. It does so for images and notes that a link names, too.
- **That one more registration at the start moves nothing else.** `TestCompactorThatIsHeardButCannotHearIsAvoided` then failed in 44 runs of 180. Without these chains it failed too, in 4 of 120, if the fault came at a random moment.
  A catalog call that hung did not wake a node's health check, so its suspicion came after it had begun to doubt the catalog, and was never sent. Such a call now wakes it: none of 166 failed, and none of 144 at random moments.
- **That an image of definitions could afford a look after its PUT.** A change already waits up to 150 ms in that test, so another 100 do not fit.

## What is left

**The cost of chains of keys with 240 nodes is not measured.**

**Images of entries have only the lease.** They confirm nothing by themselves, and the segments that they name are fenced. This was only argued.

**A dead node's chain of keys stays for four million revisions,** which is days in a small cluster. Each costs a roll-forward or a restore up to 50 requests. A node that crashes every minute for five days leaves 7,000.

**Notes and images share a node's links, which go one at a time.** On the node that writes the transcript, one that needs a link while another is in flight waits for both. That is up to a round trip more.

**Marks and stamps stay.** [Numbered stamps](numbered-stamps.md) says why, for each.

**With low-latency buckets** a link in the standard one would hold up the first segment of each run. It must then be stored ahead of the run, or in those buckets too.
