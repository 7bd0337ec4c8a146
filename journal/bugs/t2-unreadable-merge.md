# T2: a merge wrote a file that could not be read, and the good ones were deleted

**How it showed.** 11,000 events of six bytes, each an Avro enum with a symbol of 200,000 letters. After their merge a consumer got none.

**Cause.** A merge ended a page group by its events' bytes and its number of entries, and not by its decoded size. One group decoded to over 2 GiB, which
the footer cannot say. And nothing read the file before the commit.

**Fix.** [Reading back](../read-back.md) already refused that file, so no event was lost. But the merge was then tried again for ever, and took the compactor to 4,620 MiB of its 2,816.
Now a merge counts the decoded length of all text towards a group's bound, as a fold does. The same case merges, with a peak of 2,043 MiB.

**Test.** `TestMergeEndsAPageGroupByItsDecodedSize`.

**Cost.** One more pass over the indexes of each text column in a merge; not measured. The format is the same.
