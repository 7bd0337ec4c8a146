# An erasure takes exact matches, and says what it could not judge

**Status:** stands.

## The problem

Three lines of independent testing each got a receipt that said `hidden`, with exit 0, while a consumer still got the person's events. One also had another person's event chosen.
An erasure cannot be undone, and its receipt goes to an auditor, so both errors matter. The causes are in [bugs/](bugs), under `an-erasure-`.

## The choice

Each event is taken, left, or *unsure*. Unsure events are left, counted in the order and the receipt, and make the command fail.

| Question | Chosen | Not chosen |
|---|---|---|
| When are two keys equal? | If their values are, by the schemas of the topic's key subject or Connect's payload. JSON objects ignore order, spaces and null members | Refusing text keys where there is a key subject: `--whole-keys` would still miss the other versions |
| `17`, `"17"`, `{"id":17}`, a key with a further or a renamed field, a record of another name, or one that another subject's schema reads | Unsure | Taking them: `{"id":17,"shop":"b"}` may be somebody else, and a binary number can name a schema by accident |
| One text that is the key of `Customer` and of `Driver` records | Refused. `--whole-keys` keeps to the type of the event that it began from | Taking both, as SQL shows them alike |
| A listed key with spaces or quotes around it | It is searched as it is. If it matches nothing, the cause is named, and `--allow-unmatched` does not excuse it | Trimming, which may give another person's key |
| Which rows has a condition not judged? | Those whose `_kafka_extra` reaches a field that it reads, in any case, and unfit rows in which that field is null, blamed, or there twice. Each alternative of an OR is judged alone | Every row with an error: one bad `total` would fail all erasures by address. Searching the bytes for the condition's constants: escapes and binary numbers hide them |
| Rounding | A constant that a cast would change is refused, and so is computed text that DuckDB would compare as another type. A match on a double from 2⁵³ on, a float from 2²⁴ on, or text that was compared as another type and is not its plain spelling, such as `017` or `yes`, is unsure | Comparing `_kafka_original`, which needs the condition's meaning |
| Nothing matches | No order and no receipt, unless that was allowed | An empty order, which drops snapshots for a typing error |

## What stays rough

A row with a stray value in a field that the condition reads is counted even if another part of the condition rules it out. Whether it does depends on how the condition treats nulls.
One such row in any table that a subquery reads [refuses the condition](bugs/an-erasure-trusts-a-subquery.md).
