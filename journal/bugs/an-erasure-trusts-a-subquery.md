# An erasure trusted the rows of a subquery

**How it showed.** A review suspected it, and a test showed it. `buyer IN (SELECT name FROM people WHERE phone = 17)` also chose the person whose phone is `017`, with no warning. With `NOT IN`, a row that had no columns cost its person their events. Independent testing of keys and erasure showed the same with a subquery on the erased topic itself.

**Cause.** A row was [judged](../erasure-is-exact.md) only as one to erase, never as one that chooses others.

**Fix.** The same judgement is made of each table that a subquery reads, for the fields that the condition reads there. That includes the erased topic, if the plan scans it twice, or if there is a subquery and no plan to read. One unsure row refuses the condition, and the error names it.

**Not chosen.** A warning in the receipt. The wrong events would be gone by then.

**Cost.** One more query for each such table. A row that the subquery would have ruled out refuses it too. On the erased topic, so does a field that is read only outside the subquery.

**What is left.** A row that arrives between the two queries is not judged.

**Tests.** `TestAnErasureRefusesASubqueryThatCannotJudgeItsRows`, `TestAnErasuresSubqueryOnItsOwnTopicTakesNobodyElsesEvents`.
