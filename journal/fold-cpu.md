# A fold waited for memory, and what is left of it is instructions

**Status:** stands.

**The aim** was a third off a compactor's folding, on the way into the columns and back. **It is missed:** a fold takes 13% less, and a replay's decoding a quarter less.

## The profile before, and the floor

Four compactors at scale 0.5 on 32 cores (77ba9b62) took 11.7 µs an event. Folds were 62% of that: adding rows 23% (shredding 14), encoding 16, decoding and summing 9, rendering and hashing the rows 11, and decompressing blocks 2.5.
The 12% outside folds and merges is mostly the store's client, with its system calls and copies (6%), then the scheduler (1.4%) and the collector (under 1%). No step of commits, manifests or surveys has half a percent.

`bench/fold` was said to take 2 to 3 µs where a compactor takes 7. **That is the host.** The same program took 3.5 and 8.6 µs in the same minute on two cores of one virtual machine, and usually 7.
Huffman decoding, which stays in the cache, slows down with the rest. So only figures that are taken at once, on one core, can be compared.

Cachegrind counts about 50,000 instructions to fold an event of 38 fields. That host runs at 3 GHz, and gave a tight loop 4.6 instructions a cycle, so **this code cannot take under 3.6 µs there**. It took 7.
An event is about ten lines of memory in its columns, and a page group of several megabytes does not fit in the 1 MiB that a core has to itself.

## What each change gains

`bench/fold`'s four topics in Larkfield's mix, on huge pages, old and new at once on each of four cores. The figures are each core's change in CPU time.

| Kept | Fold, % | Decode and render, % |
|---|---|---|
| The row reader touches the lines of its next rows in one loop (837383d3) | −8.0, −6.4, −6.2, −3.9 | −14, −28, −30, −12 |
| The writer does so for the lines that it will fill (2040198d) | −0.5, −2.3, −3.1, −2.3 | |
| The usual ops are rendered in a loop without calls (2b35556e) | −1.7, −2.5, −1.7, −8.0 | −7.6, −8.1, −8.6, −7.8 |
| Four small things, which cannot be timed alone, and prefetching 32 rows in place of 64 (bbe702c6) | −0.8 to −4.0 in twelve pairs | |
| **All of those** | **−18, −12, −12, −11** | **−20, −18, −31, −37** |

Topics that nothing was tuned to (`BenchmarkTraffic`) fold 1 to 3% cheaper together, and are decoded 5 to 11% cheaper. The one with 2,000 sparse columns folds about 4% dearer, probably since each column is touched for few values.

**A real compactor's total did not fall.** One compactor at scale 0.05 with a retention of 20 s, 77ba9b62 and bbe702c6 alternately, with every answer checked:

| | Before | After |
|---|---|---|
| Folding, in seconds of a 15 s profile | 9.6, 8.7, 9.5 | 8.5, 8.7, 7.1 |
| Merging, in the three profiles together | 2.9 | 5.6 |
| Megabytes merged | 21, 16, 21 | 55, 72, 68 |
| µs an event | 12.4, 12.1, 12.6 | 12.6, 11.9, 13.2 |

Merges rest while folds are busy, and with so short a retention files then expire unmerged. So what the folds saved probably went into merges that had been left out. Other changes lie between those commits too.

| Not kept | Fold, % | |
|---|---|---|
| [A CRC of each column in place of the writer's hash of each cell](set-aside/fold-cpu-witness.patch) | −2.3, −3.0, −4.0, −4.2 | It weakens the guard: 32 bits for 64, and the stored sum of cells would be worked out only once |
| One loop for a JSON object's usual members, which takes strings 16 and digits 8 bytes at once | +0.1, +0.1, +1.2, −2.9 | It saved 300 instructions of the 2,500 that we had counted on |
| Render each 64 rows as they are added, while they are in the cache | +1.1, −3.3, −2.6, −1.4 | An upper bound: it lacked the further checksums that it would need |
| Touch a partition's batches before scanning them | 0 | In a real compactor, 0.5 to 0.7% of the profile in place of 0.8 to 1.1 |
| A plainer `AddBytes`; prefetching 160 rows; summing every 32 | 0 each | |
| `GOAMD64=v3` | −0.6, +1.5, −0.3 | |
| A profile-guided build | −1.4, −0.9, −2.1 | See below |
| Wider folds, for fewer merges | Argued | A row is merged once however wide its fold is, and page groups already end by lane |

**The profile-guided build** was also tried for the whole program, from the profiles of all three kinds of node. Two small clusters ran side by side, three times.
Broker, compactor and catalog together took 33.7, 33.9 and 33.8 µs an event without it, and 34.5, 34.1 and 34.2 with. Its first build took eight minutes of CPU. There is no gain to pay for that.

## Wrong guesses

- **That rendering does not wait for memory,** as [an earlier try](set-aside/compactor-cpu.md) concluded, and our own first one: rendering a row just after it was shredded was hardly faster. Samples by instruction said otherwise.
  Three fifths of the renderer's were on the loads of values. A walk by rows moves through some 150 arrays, and the processor does not follow so many.
- **That removing the writer's sum of cells would gain its 5% of the profile.** It gained nothing: −1.3, +0.1 and +1.6%. The sum's pass over each column had probably been prefetching for the writer. With a real prefetch, removing it gained 4.5%.
- **That a hand-shaped loop would take a third of the instructions.** The renderer went from 130 for an op to 100. Bounds checks, spills and address arithmetic are most of what is left.

## What stands in the way

Instructions, for an event: about 12,000 to shred it into the columns, 7,000 to render it, 7,000 for hashes, sums and comparisons, and the rest to encode and decode pages. No function has a tenth.
Leaving out the rendering takes 21% off a fold, and it is the only proof that a shape gives the event back.
