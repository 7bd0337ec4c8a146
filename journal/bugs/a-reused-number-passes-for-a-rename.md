# A reused Protobuf number passed for a rename

**How it showed.** One version drops `retries = 2`, and the next adds `cents = 2`. Both columns had both fields if the table had no plan for the version between, or if that was deleted and had a lower id
than the first. A plan is missing for a version that was deleted before the topic was made, that is under another subject and never produced, or whose message was still waiting for its first event.

**Cause.** `shred.Relate` looked only at plans, and placed deleted versions by their ids.

**Fix.** The registry gives it all the Protobuf versions of the subject in their order, deleted ones too, and those of any other subject from which the table has two. Where a number changes its name,
the versions between are compiled and asked whether they have it. From format level 3 a subject keeps the place of each version that is deleted permanently (`schema/erased.go`).

**Tests**, against a real registry: `TestAProtobufNumberThatAnUnseenVersionDroppedIsAnotherField`, `TestAProtobufNumberThatADeletedVersionWithAnOlderIDDroppedIsAnotherField`, their neighbours,
and `TestADeletedVersionHidesNoRenameThatItWasNotBetween`.

**Cost.** A subject with erased Protobuf versions is stored as version 2. One `Relate` compiles at most a thousand further schemas; beyond that, a new name counts as a rename.

## Mended later

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a rollback to the version that dropped the number, the next new version made the reuse a rename | A schema that was registered again had only its last place | It keeps its former ones. A subject keeps at most 1,000 erased places, since nothing else held its value below a transaction's size | `TestAProtobufNumberStaysDroppedThoughThatVersionIsRegisteredAgain`, `TestASubjectKeepsOnlyItsNewestErasedPlaces` |
| The same once the version that reused the number was erased too, though its events were still to be folded | Only a version that remained kept a schema's places apart. And an erased place passed for a later version with its number and id | Every schema's last place keeps them apart, and a version stands for one place. In over 2,000 random histories, erasing then gave the same columns as soft deletion; before, 138 differed | `TestAProtobufNumberStaysDroppedThoughTheVersionThatReusedItIsDeletedToo` |
| A restore or backup that carried a subject over a damaged schema wrote it as version 2 at any level, which `ea5e78b` cannot read | `Merge` used the newest format | It uses the oldest that will do | `TestASubjectThatLosesAVersionInARestoreKeepsItsFormat` |

## The bounds no longer guess

Past a thousand versions to compile, or a thousand erased places, a new name counted as a rename. So it did for a version that was too dear to parse, and once a shared subject had been deleted as a whole.
Each of those is Tarn forgetting or not looking, and it knows when. A rename now needs every version between to be known and read. Otherwise both names are withheld: the old one would be short if it was a rename, and the new one mixed if not.

| Option for erased places | Verdict |
|---|---|
| No bound | Argued. A subject is one value in the catalog, and each change writes it |
| Refuse the deletion past the bound | Argued. It would stop a pipeline that registers and erases on every run |
| A marker in each gap | Argued. Exact, but a new format, and the lists that are already cut have none |
| **A full list stays full, and that is the marker** | Chosen. It also withholds a true rename that is older than a thousand erasures |

## Still open: a version that left no trace

It was never registered here, or was deleted permanently below level 3 while the topic did not exist. No fix is possible: the registry then holds just
what it would after a true rename and the deletion of an unrelated version, and that rename must be copied. Every Protobuf decoder takes it for a rename too. Level 2 has no room for the note.
One that was erased below level 3 while the topic existed does get a plan, but only its id places it. So do ids for the versions of other subjects.
**Test:** `TestAtLevelTwoAnErasedVersionTellsThatAProtobufNumberWasDropped`, expected to fail.

**Checked a second time: the argument holds for an exact fix.** An erasure below level 3 does leave the schema's text, under its id and in no subject, so one could guess from its id and its message's name.
But the same is left by an erasure from any other subject, also another user's, and a wrong guess makes a true rename null. That was not built.
