# A JSON member seemed to have a column that lacked it

**Found by** independent testing of the clients, in three forms. No row had an error.

| How it showed | Cause | Fix |
|---|---|---|
| After a JSON Schema's `userId` became `userID`, the column was null | Members were matched by their exact spelling, and SQL has no case | A member fills the column that only other versions declare in another case. If only Avro or Protobuf fills that, the row has an error |
| After `price` changed its type, `price_long` showed its old values, and hid a member of that name | Only the names in the files were compared with leftovers | Such a row has an error |
| After Avro's `fee` became `cost`, that was null in older JSON rows | Renames were followed only within one language | The JSON member is echoed into the column of the new name, unless the old name has passed to another field |

Choosing another made-up name was not built: a layout does not know which members a JSON Schema has left over.

**Cost.** In a table with several versions, each leftover member's name is folded to one case. That was not timed. A row that has both spellings, the column's own last, is kept raw.

**Tests.** `tablefile/namesakes_test.go`.
