# An old carried schema passed for the newest

**Found by** independent testing of clients and connectors, with real MySQL and Debezium.

**How it showed.** After an `ALTER` from text to int, or one that was undone, the field's name was on a column of text, and the largest of 9 and 100 was `9`. After one from int to text, the name was withheld.

**Cause.** Schemas that values carry were ranked in the order in which folds first met them. A fold goes by partition, and a schema that came back kept its old place.

**Fix.** Each such plan has the moment of an event that carried it. Commit times alone were tried first, and were wrong for five of six real tables, since one producer's requests overtake each other.
So within five minutes the envelope's LSN or time counts first, and then the event's timestamp. A fold stores new moments only if another schema is the newest by them.
A schema that has come back four times is in use beside others, and counts as one of the newest for good, so two producers cannot change the layout at every fold.

**Not chosen.** Withholding every name that has been both text and a number, which needs no order, and breaks the promise that any type may become a string.
Letting backfills order the plans: they meet old files last, and names would swing meanwhile.

**Cost.** A look-up and a search of its last kilobyte for each such event, and up to five more layouts for each schema, each of which has its fold written twice. A table from before keeps its order until its next event.

**Test.** `TestTheNewestCarriedSchemaIsThatOfTheLatestEvent`.
