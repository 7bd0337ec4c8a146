# Plain JSON whose type drifts

**Status:** partly. [names-follow-the-decoder](names-follow-the-decoder.md) replaced the counting of strays.

The counting of strays has since been [replaced](names-follow-the-decoder.md).

## The problem

A column's type is inferred from the first events. When a producer began to quote its numbers, three totals of `10` and two of `"10.00"` summed to 30.
The values were in `_kafka_extra`, as documented, but no engine says so. The ids `17` and `"A-18"` gave a null in the same way.

## The choice

| A value of another type | Becomes | Why |
|---|---|---|
| A number or boolean in quotes, in a column of that type | the number | The shape keeps the quotes. Only JSON's own grammar counts, so `"007"` is not 7 |
| Anything else in a column of text | its text | Objects and arrays too. So text never drifts, and needs no second kind of column |
| Anything else | null, with `_kafka_error` naming the field | The row is kept whole, like any that has an error |

Once an inferred column's mismatches are more than stray, [its name moves](column-names.md) to a column of text. Under a JSON Schema it does not: the schema is no guess.

## What is stray

All of these were argued, and only the last was built.

| Rule | Fails because |
|---|---|
| The first mismatch retypes | One bad event turns `sum(total)` into an error for good |
| A counter in the layout | `live`, the fold and each backfill meet the same event, so one stray counts up by itself |
| Ten in one fold | A topic with one event in each fold never gets there |
| Ten ever | Any long-lived topic gets there |
| **Ten within a day, each at least 1% of the rows folded with it** | Chosen. The layout remembers which events they were, so meeting one again changes nothing |

## What it costs

- Each stray that counts is a new version of the layout: at most nine a day for a column, and 32 columns are tracked.
- A fold that holds a single event makes it 100% of its rows. So on a very quiet topic ten bad events in a day do retype the column.
- A column of integers that gets fractions goes to text, and not to a double. Only ids and times are inferred as integers.
- Until the tenth, a query that ignores `_kafka_error` is short by those rows.

## Wrong guesses

- That only the plan's own column should report a mismatch. After a move the name is on an echo, and the errors must come from there: a list of text can still meet a value that is no list.
- That a column which no plan binds belongs to nobody. A later field named `id_string` was bound to the text that had been made for `id`. The layout now records whose such a column is.
