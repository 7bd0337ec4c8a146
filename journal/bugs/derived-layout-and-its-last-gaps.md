# A layout that was derived from files still got three things wrong

**Found by** independent testing of [the fixes before](derived-layout-leaves-columns-unbound.md), and the third by reading. Each takes `tarn restore --from` or a layout's repair.

Storing the layout beside the files would mend all three, but not for any file that exists. So rows and schemas remain the evidence.

## `zip` took the column of a real field `zip_string`

**Cause.** A column counted as a member's only if a shape rendered its name, which it does for two ways of spacing. And rows were not read at all if the footer said which columns hold JSON text.

**Fix.** In any other spacing the name is in the shape's own bytes, just before the value, and the survey reads it there. Rows are always read.
A column that 1 GiB of rows never used counts as a field of its own: a retyped field's second column would be wherever its first is.

**Tests.** `TestALookalikeFieldStaysItselfThoughNoShapeRendersItsName`, `TestALookalikeFieldStaysItselfThoughItIsTooRareToBeSeen`.

## Inferred columns stayed unfilled once inference had ended

**Cause.** Only inference tied such columns to members again.

**Fix.** The derived layout lists the columns that rows show to be JSON members. When it is related to its schemas, plain JSON is given those that no JSON Schema fills.
A member that had turned to text gets its column of text back. An Avro table has no such rows, and so gets no plan for plain JSON.

**Test.** `TestAnInferredColumnIsFilledAfterARepairThoughInferenceHasEnded`.

## A column had its name before the schemas were looked at

**How it showed.** A default's backfill was under way at the loss. In `tables`, `tip` then had its name and one value of two, until a compactor came.

**Fix.** A commit says if its layout has columns that no plan explains. Brokers then answer with the next commit's names, as they do after an upgrade.
Before a restore is accepted they work those out [in memory](live-needs-a-write-for-new-columns.md).

**Cost.** Such a load reads the layout and the registry too. Names with a default or a rename are away until the restore is accepted and the table has been read once.

**Test.** `TestADerivedLayoutGivesNoNameToAColumnWhoseBackfillWasUnderWay`.
