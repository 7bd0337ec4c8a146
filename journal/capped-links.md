# A link that has shrunk is told from a load that has grown

**Status:** stands.

**The problem.** The drill `capped` (2 MiB/s each way, four brokers) left the capped broker its seat in five runs of five at up to 7,500 events/s, and `slow-to-store` stayed late for 14 s.
We had the deciders print every report twice a second, and found three causes.

1. **The seat called itself full.** `Full` meant that producers wait, and that the seat still writes 60% of its usual load. That is just what a capped seat shows. The usual load then sank to the capped one, so it stayed full.
   A full seat is compared only with one that has 95% of its load, and never with a witness. Here the other seat had a thousandth. A replay made seats strained too, which hid a slow way to the store.
   At 22,500 events/s the cap left under 60%, and the seat went in 2 s. So the earlier drills had passed.
2. **A mild cap hardly shows in uploads.** Consumers fell 13 s behind, while an upload's lasting delay went from 90 ms to 120 to 290. The limit for a seat without peers is 250.
3. **A wrong verdict took the only place.** A seat with 4 kB/s was left out for one late consumer on a noisy machine. Of four brokers only one may be out, so the capped one stayed for 20 s.

## Options

One run each of `tarn-lab chaos --drill capped --seed 7 --scale 0.003`, which is 4,500 events/s, on four cores of a machine at a load of 100 to 290.

| Option | Seat lost after |
|---|---|
| As it was | 21 s, with the third cause |
| Not full if uploads take 250 ms at a load that it has carried with quick ones | 15 s |
| Not full if they take 1.5 times its own record. Slow if its consumers also lag, and its median of 6 s is over the other seats' peak | 6.5 s. In virtual time it convicted a seat as the store turned slow for all: 715 ms against 699 |
| **The same with the median of 3 s, and a margin that grows with the others' peak** | 6.0 s |
| Lagging consumers alone | Argued: one slow application would move a seat for ever |

With the last, at 7,500 events/s, `capped` took 4.9 s, and `slow-to-store` 2.1 s. Events were on time 10 s after the cap began, since the consumers first read what the drill's link had queued.

A successor has no record, so it may be full. So a load that is too much for every broker costs one needless swap at most, if it grew by less than 15% before the link filled.

**Still open.** In the run of 6.0 s, uploads took only 120 to 135 ms for the first five seconds, and the other seat's peak was 179. Nothing that a broker reports tells that from a slow consumer.
The drill's link is a proxy, so the kernel's round trips and resent packets, which a real cap would raise, show nothing in it.

## A lone seat kept its own backlog alive

`TestAStallingSeatLosesItsWorkUntilItRecovers` once failed on crowded cores, with a backlog that lasted for 97 s. One late seat is all the working seats, so it begins a backlog unless a witness convicts it first.
A witness is believed for one second in six, and the backlog was seen again in between, so its calm never came. Now a lone seat that a witness convicts is swapped in a backlog too (`TestALoneSeatThatIsSlowIsSwappedInItsOwnBacklog`).
That run's reports were not kept, so its witnesses may also have been too starved to convict.

## When every link is narrow

`TestWritersOnNarrowLinksGetHelp` with 40 brokers, once, at a load of about 35: it never caught up, and we ended it after 135 s. Its 3 cells stayed 3 beside ten spares in a zone.
The traffic swung between 7,000 and 26,000 events/s, where 15,500 was usual. Each dip under 90% in a backlog begins a stall anew, and a stall forbids splits. **That is not fixed.**
The next thing to try is that a fall is no stall while seats are narrow beside a witness.

## Why a paused broker keeps consumers for 13 to 23 s

64 franz-go consumers read from two writers, and one was paused. Its partitions took events again after 2.4 s, and the other broker warned all of them.
38 had the next event after 4 to 5 s, and none of those had a request go unanswered. The other 26 took 15 s, and each had sent one request for Metadata to the paused broker.
franz-go takes the brokers that it knows in turn, and the seeds too, so two such requests would explain 23 s, and the 21 s after a zone is cut off. We did not trace those.

Only a reply to Metadata takes a broker off its list, so we found nothing that a server could send. It is a known issue.

## Wrong guesses

- That all producers stall, so that no other seat works, and silence is left to the lease. The other seat worked, and the capped one kept reporting.
- That the excuse of being full was all. Without it the seat still stayed for 15 s.
