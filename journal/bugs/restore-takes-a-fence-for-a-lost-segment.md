# A restore took its own fence for a lost segment

**Found by** the outside check of the promises (`segment-lost-with-the-catalog`, seed 7102), in two runs of two. No release has it, since fences are new in level 6.

**How it showed.** The catalog was lost, and with it every copy of a segment whose entry a log object had. The account named no damage and no hole, and said that no acknowledged event was lost. Fetches at that offset then failed for good, and the table could not fold.

**Cause.** A restore fences each free name that a chain covers, and a lost segment's names are free. The first guess was that the listing then counted the fence. It did not: the listings leave fences out.
But a listing may be short, so the restore asks by name for what it lacks. It did so by reading one byte, and a fence has seven.

**Fix.** `chain.Exists` is the one way to ask for such an object by name. It reads one byte more than a fence has, so it goes by size, as `IsFence` does in a listing. It is still one request.

| Who read one byte | What a fence did there |
|---|---|
| The restore, for an entry's segment | The wrong account, in a second restore too |
| `copies.Others`, for the other copies | The same, since all eight names are fenced. Readers and repairs went on to read the block, and so saw the damage |
| The restore, for what an earlier listing had | A segment that vanished during the restore was listed with its old size. The restore failed with "range outside the object" |

A repair also copied the fence to `repairs/kept/`, as what was left of the segment. An erasure does not know a fence there, and would count it as a copy. It is no longer kept.

The account then counted the skipped offset, but did not say which it was: it placed only the holes at a partition's end. It now names the earlier ones too.

**Read, and left alone.** Rolling forward, scrubbing, `tarn check`, the sweep, offset records and log objects go by listings without fences, or decode what they read, which a fence fails. A repair still reads one byte of a table's metadata, whose names are never fenced.

**A wrong step.** A starting node reads one byte of the newest entry's segment too, and was given `Exists` at first. `TestWhatIsDeletedOrDamagedKeepsNoNodeFromRollingForward` failed: a segment cut to seven bytes kept the node from starting. That check only asks whether the bucket is an old copy, which anything under the name disproves. So it stays as it was.

**Not chosen.** Leaving a lost segment's names unfenced: the restore cannot tell it from one that a frozen writer has yet to store.

**Cost.** A segment that damage has cut to seven bytes or fewer counts as missing when it is asked for by name.

**Tests.** `TestAFenceIsNotTakenForTheLostSegmentWhoseNameItHas`, `TestAFenceIsNotTakenForASegmentThatWasLostDuringTheRestore`, `TestASegmentExistsButAFenceDoesNot` and `TestARepairKeepsNoFenceInThePlaceOfALostSegment`. The first two use a real writer, since only names in a chain are fenced.
