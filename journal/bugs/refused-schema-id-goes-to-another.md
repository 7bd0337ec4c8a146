# An id that an import had refused went to the next schema

**Who found it.** Independent testing of clients and connectors.

**How it showed.** The old registry's newest version had a rule set, so `tarn schema import` refused it, and said so. The next new schema got its id. A stock deserializer then read an old event's `tip` as `refund`, with no error.

**Cause.** A new id is one above the highest that the registry has stored. It never heard of the refused one.

**Fix.** The request that begins an import carries the old registry's highest id, and the registry rules out all up to that, as after a restore. An import can still give them.
Noting the id at each refusal was the other way. That would miss a request that is refused before it is read, and an import that is interrupted.

**Cost.** One more commit in an import that has new ids. An id that the old registry gives out after the last import can still clash, which is why the guide repeats the import at the switch.

**Test.** `TestAnIDThatAnImportRefusedGoesToNoOtherSchema`, in `test/schemas`, against a mock of the old registry.
