# An integer beyond 64 bits was rounded in its column, and was nowhere else

**How it showed.** An independent tester who checked the promises found it. `12345678901234567000` in plain JSON was `12345678901234567168` in SQL, and `_kafka_extra` was null. Consumers got the right bytes.

**Cause.** Serializers write a large double as its shortest digits, padded with zeros. A number of that form was taken for a double, and so not for an integer that had been rounded.

**Fix.** Nobody can tell which was meant. It stays in its column, as SQL has shown it, and is now in `_kafka_extra` too unless the double is exactly that integer.

**Cost.** A second copy of such a number. Rows that were folded before are not rewritten for this; `_kafka_original` has their digits.

**Test.** `TestInferredRows`, in `internal/format/shred`.
