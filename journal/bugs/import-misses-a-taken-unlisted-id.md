# An import passed though an earlier schema had the id of a permanently deleted version

**Found by** independent testing of the operator's tools. A trial schema on Tarn had id 1. The old registry had deleted its own id 1 permanently, so the import saw no clash, and copied events were read by the trial's schema. It broke promise 54.

**Cause.** The import compared only the ids that the old registry lists, and no request tells the others.

**Fix.** Until the two registries share a version, every id on Tarn was given out by Tarn. If the old registry does not list one of those, the import copies the rest, names the ids, and exits non-zero.

**What it cannot tell.** Whether the old registry ever had such an id: some start at 100,001. So the message leaves that to the operator, and a second run passes. To that run, an unlisted id looks just like a version that was copied and has since been deleted.

**Cost.** One more run for those who tried Tarn's registry first, and whose ids do not clash.

**Test.** `TestImportNoticesThatAPermanentlyDeletedVersionsIDIsTaken`.
