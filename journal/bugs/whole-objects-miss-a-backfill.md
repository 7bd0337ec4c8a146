# Rows of the JSON Schema `{"type":"object"}` did not gain the properties of a later version

**Found by** independent testing of the clients.

**How it showed.** `amount` was null in the older row, with no error and no extra.

**Cause.** Such a row is wholly in the column `value`, so it has no leftovers, and a new JSON column waited only for rows that have some.

**Fix.** In a table with such a schema, a new member's column waits for every row. An upgrade does the same for those that exist.

**Cost.** Each version that adds a property has that table read once, and the name is away meanwhile.

**Test.** `TestRowsOfASchemaWithoutPropertiesGainThoseOfALaterVersion`.
