# X4: one small registry request killed a broker

**How it showed.** An Avro schema of 5 kB whose defaults double at each level, or a request that names one large schema under 256 names, took a broker past its memory. Read on any topic was enough.

**Cause.** The Avro library encodes every default in full. References were bounded in number, but not in bytes.

**Fix.** Defaults are counted before the library sees them, references are bounded at 2 MiB in all, and four requests parse at once. That was in place already, and both first cases pass.
What is new is that [stored schemas](x5-schema-spins.md) meet the same bounds, and a bound of 25,000 Avro fields and types:
250 references of 250 fields each, within the 2 MiB, made one parse allocate 520 MiB.

**Tests.** `TestSchemasThatMultiplyInTheParserAreRefused`, `TestASmallRequestCannotNameMuchText`, `TestManySmallAvroReferencesAreRefused`.

**Cost.** A schema beyond the bounds is refused with a 422.
