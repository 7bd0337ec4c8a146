# P14: stock DuckDB returned changed bytes from a damaged page

**How it showed.** With one bit of a page flipped in the store, DuckDB returned the changed value and no error.

**Cause.** DuckDB ignores Parquet's page CRC, and Tarn's zstd frames had no checksum of their own.

**Fix.** Every frame has zstd's checksum, the hand-written ones too. Decompressors check it unasked.
Files that were written earlier gain it when they are merged or rewritten. Page headers and Parquet's footer still have nothing that a stock engine checks.
With one bit flipped in each of the 7,761 bytes of a new file's pages, one at a time, DuckDB gave a wrong answer 12 times, all for a page header. For a file from before the fix it was 1,755 of 7,249.

**Test.** `TestZstdNoticesEveryFlipThatChangesAPage`.

**Cost.** Four bytes and one xxHash for each page and each stretch of a dictionary. Earlier releases read such frames, so it needs no format level.
