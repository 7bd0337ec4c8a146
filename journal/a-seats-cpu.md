# A seat's CPU: small blocks get no entropy coding, and timers get slack

**Status:** stands.

**The problem.** Brokers took 36 cores at the peak, and the aim is 22. A seat at 38,000 events/s, with one record in most batches, took 12.1 µs an event here, and 45 seats took 14.9 on the fleet.
Each is one profile. Here there was no replay and no table, and the fleet's processors lack AVX-512.

| µs an event | Here | On the fleet | Floor, estimated |
|---|---|---|---|
| Compress | 1.4 | 2.8 | 0.7, without entropy coding |
| Decompress: the read-back, and two mates' blocks | 1.1 | 2.2 | 0.9 |
| Read sockets, parse, admit | 2.2 | 1.8 | 0.8 |
| Write replies, to producers and consumers | 1.1 | 0.8 | 0.8 |
| Answer fetches | 0.7 | 0.9 | 0.2 |
| Sequence | 0.7 | 0.7 | 0.2 |
| Build blocks | 0.4 | 0.5 | 0.2 |
| Scheduler | 0.5 | 0.8 | 0.1 |
| The rest: store and catalog clients, answers, collecting | 4.0 | 4.4 | 1 |

The produce path is flat: beside its `read`, no function has over 1.2% by itself. A seat makes about 2,500 reads and 2,650 writes a second, for 2,000 turns of a connection, so system calls are near their floor until flushes are rarer.

## Entropy coding

A flush every 100 ms over 100 lanes makes blocks of about 25 KB. The writer builds Huffman tables for each, and so does each of its three readers.
Nanoseconds and bytes for each of Larkfield's events, with AVX-512, in one run:

| Block | With: encode, decode, bytes | Without |
|---|---|---|
| 2.8 KB | 2,737, 890, 333 | 706, 312, 422 |
| 5.5 KB | 1,939, 547, 284 | 630, 277, 371 |
| 11 KB | 1,495, 338, 250 | 639, 276, 336 |
| 22 KB | 1,344, 298, 225 | 687, 295, 308 |
| 44 KB | 1,147, 238, 209 | 654, 274, 296 |
| 88 KB | 792, 160, 199 | 687, 266, 274 |

With three readers it breaks even between 44 and 88 KB, so **blocks under 64 KiB go without.** Every release reads both forms.
**The cost** is a third more bytes in those blocks until they are folded, and by the fleet's 21 ms a MB about 5 ms for a PUT.

Going without in all blocks, on a lone broker with no mates to decode for, gave 13.7 and 13.9 µs against 14.0 and 14.4 at the same moment. We first rejected it for that small gain.
The fleet's profile changed our mind: there the codec was a third of a seat. The gain on those processors has not been measured.

## Timer slack

Pairs at the same moment, on a busy machine:

| | Without | With 1 ms |
|---|---|---|
| A lone broker at 40,000 events/s, µs an event | 10.9; 11.5 | 11.4; 11.9 |
| 15 brokers at 30,000, of which 12 are spares | 44.2; 46.0 | 42.8; 43.2 |
| The median spare of the second pair, thousandths of a core | 30 | 25 |

So it gains a seat nothing, and may cost it a little. It is kept because most brokers are spares: 160 of them should save 0.8 cores. The p99 did not move. Compactors have it too, which was not measured alone.

## Left

- A spare's 25 thousandths include watches that the first consumers' fetches began, and that last for 30 s.
- A seat at 10,000 events/s took 0.33 cores, and one at 38,000 took 0.46, in different runs. So most of the cost goes by flushes and lanes, and fewer seats are cheaper.
- New memory for decoded blocks is 2% of a seat. Reusing it would take counting the fetches that share each.
