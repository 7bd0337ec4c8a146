# A manifest's checksum is its Avro marker, and committers rebuild what is damaged

**Status:** stands.

**Problem.** Manifests and lists are deflated Avro with no checksum. Of the 35,264 one-bit flips of one real manifest, 1,064 decoded to
other contents and 97 panicked in iceberg-go. A committer copied a renamed file forward, after which the table never committed again; a
panic crashed the sweep's owner in a loop. A lost manifest stopped its table too, although the file index knew all its files.

## Where the checksum goes

All were argued, and only the last was built.

| Option | Against it |
|---|---|
| In the file that names it: a new field of the list, and one in the root | An old node drops both when it commits, so it needs a format level. The sweep reads manifests whose lines it does not have |
| In the name | The sweep works out manifests' names from their list's |
| A codec with a checksum (snappy, zstandard) | Engines would check it too, which no other option gives. But deflate is the only compressing codec that every Avro reader must have |
| A key in the header | A flip in the key makes the file look like an old one |
| **The sync marker** | It does not show that this is the file that was meant. The size, counts and hours in its line do |

The marker is opaque to every reader, so this works at level 1, and it is in the file twice or more, so damage cannot turn a new file into an old one.
Every flip and truncation of a manifest and a list is refused (`TestEveryFlipAndTruncationIsRefused`).

## Files that have no checksum

Rebuilding every table once would drop its history, and again each time that an old compactor had had it. Instead such a file is held against
what it describes before anything is copied from it. That costs two GETs for each entry, once in each process. `TestNoFlipInAFileWithoutAChecksumIsCopiedForward` tries every flip of the records.

An old manifest that records a removal is only counted. If damage renames a file there, the sweep takes that replaced file a grace period later,
which is what a running query is promised anyway. Files that hold events are kept on the index's word.

## Finding damage

A committer remembers what it wrote, and reads almost nothing back; engines that fail tell nobody. So it audits its tables, at eight requests a second at
most. That ends the rule that an idle table costs no request. At S3's price of $0.40 a million it is $8 a month for a compactor with enough tables to reach the bound (computed).

## Rebuilding

- **One `replace` snapshot, with no history.** The older snapshots name the damage, and the sweep and `tarn check` would trip on it until they expired.
  An `append` would give streaming readers every row again. The parent id is kept.
- **Sound manifests are kept.** Reading every footer takes two GETs a file: over an hour for 600,000 files, at 32 at a time and 100 ms each (computed).
- **Statistics come from Parquet's footer,** and not from the rows, which would mean reading the whole table. It lacks the number of NaNs and the bounds of long strings, so those are left out.

**A wrong guess.** Decoding first demanded that an old file's Avro schema be Tarn's own text. The golden files are from when the library wrote them, and failed.
Only what is built on is held to that.
