# `_kafka_key_text` was silently null for a large Protobuf key schema

**Found by** reading the code.

**How it showed.** A key named a message that another one contains. Those get 32 KiB of a layout, and beyond that the key had no text and no error.

**Fix.** The layout notes that a message found no room, and a row with such a key gets an error. `_kafka_key` has its bytes.

**Not chosen.** More room only moves the bound, and takes it from the values' schemas.

**Cost.** Such a row's value is kept whole too. A schema that was stored with its parts before this fix has no such note.

**Test.** `TestAKeyWhoseMessageFindsNoRoomGivesItsRowAnError`.
