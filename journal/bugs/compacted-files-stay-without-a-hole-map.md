# Compacted files stayed without a hole map (narrowed)

**Who found it.** Independent testing of [the hole maps](repair-revives-a-key-from-kept-files.md).

**How it showed.** A file had no map if an earlier release had compacted it, if the map was lost, or if the copy for `tarn move` had left it out. Nothing noticed, and a repair of that file at any later time could bring deleted keys back.

**Cause.** A map was made only together with its file.

**Fix.** It follows from the file, so the scrubber makes it again: a missing one in the quick pass, and a damaged one when it reads the file.

**Not taken.** `tarn move` and `tarn check` could call a missing map damage. But they cannot tell it from one that an earlier release never wrote, and a move would have to read all those files while the cluster is down.

**Test.** `TestScrubbingGivesACompactedFileItsHoleMap`.

**Cost.** One more listing of each compacted table in a quick pass, and a GET with each of its files. After an upgrade each compacted file is read once, at the rate of scrubbing.

**What remains.** A file that is lost first, or with scrubbing off. The index then says how many of its older sources' rows were dropped, but not which.
