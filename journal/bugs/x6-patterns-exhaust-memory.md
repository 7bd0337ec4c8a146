# X6, G4: regular expressions in heartbeats exhausted a broker's memory

**How it showed.** Eight KIP-848 heartbeats of 19 kB, with `(?:a?){1000}` 1,600 times over, killed a broker in three seconds.

**Cause.** Only a pattern's text was bounded, and not the program that it compiles to.

**Fix** (in 2c366c1). A pattern is weighed with its repeats written out before it is compiled, and so are all of a group's together.

**Tests.** `TestPatternsAreWeighedBeforeTheyAreCompiled`, `TestAGroupsDifferentPatternsAreBoundedTogether`. **Cost.** Heavier patterns get `INVALID_REGULAR_EXPRESSION`.
