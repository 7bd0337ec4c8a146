# G1: a classic group with large joins never formed

**How it showed.** 150 consumers of 1,000 topics stayed in `PreparingRebalance`, and every other request over 32 kB waited behind them.

**Cause.** A JoinGroup kept its share of the request budget while it waited for the other members, whose joins could not be read without it.

**Fix** (in 2c366c1). A JoinGroup or SyncGroup gives its claims back once it is decoded, and counts against its connection. Metadata and assignments are now
also copied out of the frame, so that a group keeps only what it is charged for, and a KIP-848 member's rack is bounded like its other names.

**Tests.** `TestGroupFormsThoughItsJoinsOutweighTheBudgets`, `TestMemberKeepsNoMoreOfItsRequestsThanItIsChargedFor`. **Cost.** One copy of each join.
