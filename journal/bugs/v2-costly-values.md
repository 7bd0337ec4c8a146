# V2 (P5): one small request stopped the tables of every topic in its band

**How it showed.** 17 kB of Avro values, each a list of two million nulls, froze another topic's table. A wider schema took the compactor past its memory.

**Cause.** A value could add two million column entries whatever its size, and a band's round waited for all its tables.

**Fix.** A value's entries are bounded by its bytes, and a table that is too much work gets rounds of its own (`fold/aside.go`). That was in place already.
Both first cases were played again: the bystander's table kept up, and the nodes kept to their memory.

**Tests.** `TestTheWorkForAValueIsBoundedByItsBytes`, `TestCostlyValuesHoldUpNoOtherTable`.

**Cost.** A value beyond the bound is kept whole, with a `_kafka_error`.
