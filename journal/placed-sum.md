# A row is rendered once

**Status:** stands.

**The problem.** A compactor rendered each row when it folded it, again at each merge, and again at each scrub, to prove what the fold had proved. Reading back was 27% of a profile of merging.

**The choice.** A file's seal has a sum that says which row has which entries, taken from the decoded columns that were rendered, and a CRC of all its bytes. A merge adds up its inputs' sums, and must find the same in its own decoded bytes.

| Option | Verdict |
|---|---|
| A sum that survives new columns, so that no merge renders | Nulls could not be in it, and nothing would check the new file's schema. A change of schema is rare, so such a merge renders as before, and takes a new sum |
| Values alone in the sum | Nulls and list boundaries cost a multiplication each, and rendering never checked those. With them the merge's guard is stronger than it was |
| Trust each run's sum and bytes, which a merge only adds up | A flip there would make sound rows fail every later read. They are in the sum, and the largest timestamp is worked out again |
| The file's CRC in the index | A new form of the index's pages. The footer has a checksum of its own, and the index is still held against it |

Every test that plants a flip passes unchanged. New ones swap values, nulls and list boundaries, spoil a run, and flip or cut each byte of a file.
**What is weaker:** a file that was wrong and still passed its writer's check is found by a merge, a reader or `tarn check`, and by the scrubber only if it is among the one in 64 that are rendered.

## What each change gains

`bench/fold`, in Larkfield's mix, in µs an event, alternately on a machine whose speed varied by 30%. The last row takes that out.

| | Before | After the sum and the set |
|---|---|---|
| Fold | 8.1, 6.3, 6.4 | 8.3, 7.9, 6.7 |
| Merge of 44 files | 6.5, 4.6, 5.2 | 4.2, 4.4, 3.7 |
| Merge over fold | 0.80, 0.73, 0.81 | 0.51, 0.56, 0.56 |

| Change | By itself |
|---|---|
| The placed sum | A merge takes 15 to 26% less, by topic, side by side. Taking the sum is 2 to 3% of a fold's profile |
| Scrubbing by the seal | 1,366 ns an event became 20. That was 1.4 to 1.7% of a lone compactor, and is more with many, since each scrubs at its own rate |
| A flat set for a chunk's strings, in place of a Go map | 3.3% of a compactor's profile became 1.9, while it merged more |

Two pairs of whole clusters, at 56,000 events/s, say nothing: a compactor took 13.7 and 12.5 µs before and after in one, and 12.0 and 13.9 in the other, where the new code happened to merge twice the bytes.

## Not done, and why

| Idea | Its share of a compactor | Why not |
|---|---|---|
| Do not fetch an upload again | Under 2%, by the profile's reads | No cheaper check catches a store that keeps other bytes than it confirmed |
| No search for matches in columns that repeat too rarely for a dictionary | 18% of a merge | Estimated: at the peak it frees 0.7 cores, or $22 a month, and stores up to 3% more, or $78 |
| Merge by copying pages, so that no row is encoded twice | 12 to 19% | Estimated: four cores against 17% more storage, which costs three times as much. Replays and SQL would be slower too |

What is left of a fold is flat: shredding 24%, encoding 26%, decoding and summing 14%, rendering 18%, and hashing and Tarn's own columns 14%. Rendering is the proof that the shape is right, and stays.
