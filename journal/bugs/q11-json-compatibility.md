# Q11: the JSON compatibility check took schemas that refuse old values

**How it showed.** `BACKWARD` took a property's removal under `unevaluatedProperties: false`, a pattern `^a` over an old `^ab` of another type, and a changed target of a `$ref` under `not`.

**Cause.** A keyword that the check does not reason about passed if it was spelled the same, though its meaning also depends on its neighbours and on what it refers to. A name
that matched a new pattern was taken to be an additional property to the old schema.

**Fix.** `idl/json_opaque.go`. Such a keyword must have the same targets and partners, and `unevaluated*` at least as much evaluated. Patterns are taken to overlap unless they
begin differently. Four more of the kind were found and fixed: `then` under another `if`, `contains` without its `minContains: 0`, a `$ref` in `dependencies`, and a pattern that Go cannot compile.

The case's first hang, a pattern compiled again for each property, was already bounded by `2c366c1` (`idl/json_work.go`). The second, of public imports, is X5's.

**Test.** `TestAJSONKeywordThatIsSpelledTheSameMayHaveChangedItsMeaning` in `idl`.

**Cost.** Some changes that are in fact compatible are now refused, such as a new pattern that overlaps an old one and has its type.
