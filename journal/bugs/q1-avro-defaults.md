# Q1: a 5 kB Avro schema made a broker allocate until it died

**How it showed.** Forty records, each with two fields of the one below and `"default": {}`. With 23 levels the schema was registered.

**Cause.** The Avro library encodes every default in full while it parses.

**Fix.** The registry already counted defaults first ([X4](x4-small-request-kills-a-broker.md)). But a compactor still parsed whatever an earlier release had stored.
`Registry.Evolve` now applies the same bounds to a stored schema, logs the refusal, and goes on with the subject's other versions.

**Tests.** `TestSchemasThatMultiplyInTheParserAreRefused`, `TestAStoredSchemaThatIsTooDearHoldsUpNoTable`.

**Cost.** Values of such a schema are kept whole, without columns. To register a later version that must be compared with it, delete it first.
