# The shipped client settings lacked two that the manual asks for

**How it showed.** An independent reading of the manual's warnings found it. With the shipped file, Connect sent a column's default in place of NULL. No file turned on librdkafka's check of CRCs.

**Cause.** The files were written for speed alone.

**Fix.** `connect.properties` sets `replace.null.with.default=false` for both converters, and `librdkafka.properties` has `check.crcs=true`.

**Cost.** librdkafka's consumers compute a CRC for each batch. That was not measured.

**Test.** `TestShippedSettingsHaveThoseThatPreventWrongAnswers`.
