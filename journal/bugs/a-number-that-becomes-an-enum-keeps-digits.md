# A Protobuf integer that became an enum kept its digits

**Found by** independent testing of clients and engines. One payload was `'1'` in an older row and `'PAID'` in a newer, so both filters were short. It broke promises 38 and 124.

**Cause.** The older rows reach the enum's column by a cast to text, which knew no symbols.

**Fix.** The cast takes the first symbol that any version has for the number. The first, since a cell may change only from digits to a symbol. A later version of that enum has the rows read again.

**Not changed.** `string` to `repeated string`, and `bool` to `int32`, still give each version's own text, as the manual says for types that have nothing in common.

**Cost.** One more backfill for each new version of such an enum. No name is away for it.

**Test.** `TestANumberThatBecomesAnEnumGetsItsSymbol`.
