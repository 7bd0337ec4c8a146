# A malformed escape in Protobuf source was a panic

**How it showed.** `FuzzAnyTwoTextsCanBeCompared` found a text of three bytes: a quote, a backslash, and a byte that is not UTF-8.

**Cause.** The check of [X5](x5-schema-spins.md) calls the library's parser directly, and its lexer panics at such an escape.

**Fix.** That check recovers, and leaves the text to the compiler, which reports an error.

**Test.** The input is kept in that fuzzer's corpus, and panics without the fix.

**Cost.** None.
