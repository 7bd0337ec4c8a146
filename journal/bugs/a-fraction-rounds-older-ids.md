# One fraction rounded all older large ids, and no row showed it

**Found by** independent testing of [an earlier fix](later-schema-keeps-a-wrong-guess.md), which had opened this path for inferred columns.

**How it showed.** `id` was a long, a JSON Schema called it a number, and one event had 1.5. The name moved to a double, where 1152921504606846977 was rounded, with nothing in `_kafka_extra`.

**The cause.** The double is an echo of the row's own long, and an echo keeps no leftover.

**The fix.** An echo that has its field's name notes which numbers it rounds, and the long then keeps those in `_kafka_extra`, as a schema's own double does.

**Not chosen.** Moving the name to text is exact, but breaks `sum` for every field that merely gains a fraction.

**The cost.** Such rows have an extra. Those that were backfilled before are not read again for it; their exact value is in `id_long`.

**Shown by** `TestAnIntegerThatTheColumnOfItsNameRoundsIsExactInExtra`.
