# Merging moves values between columns

**Status:** partly. Moving values stands. Files are now laid out in [page-groups](page-groups.md), and [merge-windows](merge-windows.md) changed the memory.

Every event is merged at least once, so the cost of merging adds to that of folding. A folded file's row group holds five
seconds of one lane: twenty partitions, 375 events each.

Three ways, on 24 folds of `larkfield` (e8658e9, `bench/fold`). CPU µs an event in three runs, on a busy machine (load
80), where folding took 3 to 7 µs. Each run is one pass, so all three include first touching their memory.

| | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| Copy whole row groups | 0.7 / 0.6 / 0.6, 146 B | 0.8 / 0.8 / 0.6, 153 B | 0.3 / 0.4 / 0.3, 98 B | 1.0 / 1.0 / 0.8, 222 B |
| **Decode pages, move values, encode** | 2.7 / 3.4 / 3.5, 133 B | 3.9 / 2.9 / 4.2, 144 B | 1.6 / 1.7 / 1.4, 88 B | 4.5 / 5.3 / 5.2, 209 B |
| Render events and fold them again | 10.8 / 8.4 / 10.7, 133 B | 9.2 / 8.8 / 9.1, 145 B | 5.2 / 5.7 / 4.8, 90 B | 11.1 / 9.3 / 11.6, 211 B |

Copying is five times cheaper than moving, but the file is then only a bundle of the small ones. Replaying one partition
of `driver_positions`:

| | Events a GET | Bytes fetched an event |
|---|---|---|
| Copied row groups | 375 | 1,949 |
| Moved values | 8,181 | 106 |

We chose moving. A merged file is read for days, and with copying every replay that does not take a whole lane in step
would fetch and decode twenty times what it needs. Moving also keeps one rule for all files (sorted by partition and
offset), joins files of different layouts, and saves 6 to 10% of the storage.

It costs half to three quarters of a fold, which is more than we expected: we had guessed that zstd would be nearly all
of it, but that is a third. Expanding dictionaries and building them again is another quarter, so merges now carry
indexes across ([table-side-cpu.md](table-side-cpu.md)). Each further tier of merging pays the same again.

**Memory.** The footers give every run's size, so the output is planned in windows of at most 128 MiB of decoded rows,
which end where no input row group is half used. A lane too large for one window is read once for each.

**Footers.** Parquet's footer for a merged file of 32 MB was 79 KB, or about 1.3 MB for 512 MB, and has no checksum.
Tarn's own was 1.2 KB, so that is the only one that Tarn reads.
