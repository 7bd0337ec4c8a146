# A Protobuf descriptor was stored as another schema

**How it showed.** An independent tester of the clients found it. Python's serializer registered a message with a nested enum `Status`, and a field of the outer `shop.Status`. The registry kept a schema in which
that field had the nested type, and SQL showed `PAID` for `LOST`. Where the changed name led nowhere, as for `google.protobuf.Timestamp` in a package `shop.google`, a valid schema was refused.

**Cause.** A descriptor is kept as source. The printer shortens the names of types, and does not look whether a nearer type has the short name.

**Fix.** The printed source is compiled, and the types that it uses are compared with the descriptor's. If they differ, or it does not compile, it is printed with full names. Every other schema keeps its text and its id.

**Tests.** `TestADescriptorKeepsATypeThatANearerOneWouldHide` and `TestADescriptorIsKeptWithShortNamesIfNoneIsHidden`.

## Versions that were stored wrongly

**How it showed.** An independent tester of that fix found that it stopped producers which had worked. After an upgrade their descriptor no longer matched the wrong version, its *misprint*.
One that registers got 409 if the two differ in a message's type, and one that only looks its schema up got 404.

**Fix.** A descriptor also yields its misprint, and matches that if the subject lacks the right schema (`Set.match`). Every producer keeps its id, also in a rolling upgrade and after a rollback.

At first the right schema was added behind its misprint, without a comparison. The same tester showed that this stopped the producers of every schema that imports it, since their references changed. It also let a real change of type through.

**Tests.** `TestAProducerGoesOnThoughItsDescriptorWasMisprinted`, and those beside it.

## Still open

- A subject that has a misprint gives wrong columns, as before, until an operator deletes that version. The rows that name it stay wrong. A real change whose only difference is that a field goes
  from the nested type to the hidden one cannot be told from that, and gets the old id, also as before: `TestADescriptorIsNotGivenTheIDOfItsMisprint`.
- A changed descriptor that is compared with a misprint is refused if they differ in a message's type, though `d8df9b6` took it, wrongly. Delete the misprint then.
  Comparing the new one's misprint instead would let real changes of type through: `TestAChangedDescriptorMayFollowTheMisprintOfTheOneBefore`.
- A broker of an earlier release goes on storing misprints. After a rollback it can refuse a descriptor whose misprint is not there.
