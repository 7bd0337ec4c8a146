# X5: one registry request spun for ever

**How it showed.** A 571-byte Avro schema, a JSON Schema with dear patterns, or a Protobuf file above 40 levels of two `import public` each, kept a core busy
long after its sender had left, and nobody could register through that broker.

**Cause.** Parsing and comparing ran in the node's one turn for changes, and the libraries' loops cannot be stopped. The Protobuf compiler
looks for each name along every path of public imports.

**Fix.** The work is counted before a library gets the text, and is done outside the turn. That already held for Avro's defaults (`avro_defaults.go`) and
for JSON (`json_work.go`). The Protobuf case still took a core: `checkLookups` now counts names, times package prefixes, times paths.
A schema that an earlier release stored is checked in the same way before a table parses it (`idl.CheckCost`), and is left without columns if it is too dear.

A child process with limits was the other choice. It would also bound loops that nobody has found yet, but parsed schemas cannot leave it, so
every comparison and every table's planning would have had to move there.

**Tests.** `TestPathsOfPublicImportsAreCountedBeforeTheyAreWalked`, `TestSchemasThatMultiplyInTheParserAreRefused`, `TestAComparisonCountsWhatItsStepsLookAt`,
`TestAStoredSchemaThatIsTooDearHoldsUpNoTable`, `TestAnEarlierSchemaIsParsedAgainOnlyIfNeedBeAndIfItIsNotTooDear`.

**Cost.** Protobuf source goes through the parser twice. A schema beyond the bounds is refused with a 422.
