# Q12: an accepted schema never became columns

**How it showed.** One subject registered a JSON Schema with a repeated key. The clean text then got the same id under `orders-value`, and the table no columns from it.
At format level 2 inferred columns hid this, but the schema still typed nothing.

**Cause.** The registry let the last of a repeated key count, the table's parser refused it, and the check at registration read the caller's text instead of the stored one.

**Fix.** The table's parser reads a repeated key as the registry does, which also mends ids that are already spoiled. The check reads the stored text.

**Tests.** `TestAnotherSubjectsSpellingOfASchemaBecomesColumnsToo` in `state/schema`, `TestARepeatedKeyOfAJSONSchemaCountsOnce` in `shred`.

**Cost.** None.
