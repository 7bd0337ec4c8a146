# A JSON Schema that came later could not mend a guessed type

**Found by** replaying other projects' public reports.

**How it showed.** `seen_ms` was inferred as a long. A schema then called it a number, and every fraction was null with an error, for good. So was 2⁵³ + 1 in a guessed double.

**The cause.** A schema takes over the inferred types, so that registering it changes no answer. Its plan forgot what it had declared, and a schema also ends the rule that moves a name after ten mismatches.

**The fix.** The plan keeps the declared type in `allows`. The first value that it allows and the column cannot hold marks the column as drifted, before its file is stored.
The name moves to a double if the schemas allow only numbers in a long, and else to text: a guessed double may have had fractions, and no number type holds those and all longs.
A value that the schema forbids moves nothing. An earlier release's plans get `allows` at the upgrade, and the backfill then meets the values that were left out.

**Not chosen.** Giving the name to the schema's type at once. It would round 64-bit ids for each schema that calls them numbers, and retype and rewrite every table whose schema says "integer".

**The cost.** A JSON Schema of a table with inferred columns is parsed twice. A name that moves is away for the backfill, and a sum of text needs a cast.

**Shown by** `TestAValueThatALaterSchemaAllowsOutgrowsAGuessedType`.
