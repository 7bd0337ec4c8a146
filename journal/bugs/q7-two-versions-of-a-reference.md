# Q7: a schema got the columns of another version of its reference

**How it showed.** `Order` used `money` version 2, and `line`, which used version 1. `{units: 5, currency: "EUR"}` had no `currency` in SQL.

**Cause.** Both texts went to the parsers under one name, and the last won. The compatibility check used the same list.

**Fix.** A new Protobuf or JSON schema that needs two different texts under one name is refused, as an Avro one always was; the error names both. One that is already registered
is parsed with the later version.

**Test.** `TestASchemaThatNeedsTwoVersionsUnderOneName` in `state/schema`.

**Cost.** Such a schema's other references must be registered again first. A table that has planned one keeps that plan, and shows the missing fields in `_kafka_extra`.
