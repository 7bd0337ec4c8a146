# After an import, the id of a permanently deleted version went to another schema

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The old registry's newest version had been used, and then deleted permanently. Tarn's next schema got its id, and a copied event's `tip` read as `refund`.

**Cause.** The import [reserved ids](refused-schema-id-goes-to-another.md) up to the highest that the old registry lists.

**Fix.** It reserves a million more, as a restore does. Asking for each further id would not do, since a registry need not answer for one that it has deleted. A repeated import reserves the same range.

**Cost.** New ids have seven digits. The deleted schema is still not copied, so its events get no typed columns. A schema that Tarn had before the import can [still hold such an id](import-misses-a-taken-unlisted-id.md).

**Test.** `TestImportKeepsAPermanentlyDeletedVersionsIDFromNewSchemas`, in `test/schemas`.
