# `_kafka_key_text` was null for a message that is also a field's type

**Found by** independent testing of the clients. One file had `Order` and its `OrderId`, and the keys were of the latter.

**Cause.** Such a message gets a plan only once a value names it, and no key can add one.

**Fix.** Each message that the key's layout lacks gets a layout of its own. In a shared one, two fields called `id` could not both keep that name. Keys that an earlier release stored get theirs too, and a backfill.

**Cost.** Up to 32 KiB more of a table's layout, and about 60 more compilations of a key's schema, once. Messages beyond that still have no text.

**Test.** `TestAKeyThatNamesASchemaIsShownAsText`.
