# An erasure trusted the rows of another table

**How it showed.** A review suspected it, and a test showed it. `buyer IN (SELECT name FROM people WHERE phone = 17)` also chose the person whose phone is `017`, with no warning. With `NOT IN`, a row that had no columns cost its person their events.

**Cause.** Only the erased topic's rows were [judged](../erasure-is-exact.md).

**Fix.** The same judgement is made of each other table, for the fields that the condition reads there. One unsure row refuses the condition, and the error names it.

**Not chosen.** A warning in the receipt. The wrong events would be gone by then.

**Cost.** One more query for each such table. A row that the subquery would have ruled out refuses it too.

**What is left.** A row that arrives between the two queries is not judged. A subquery on the erased topic itself makes only that row unsure.

**Test.** `TestAnErasureRefusesASubqueryThatCannotJudgeItsRows`.
