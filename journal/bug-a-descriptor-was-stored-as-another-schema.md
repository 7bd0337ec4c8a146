# A Protobuf descriptor was stored as another schema

**How it showed.** An independent tester of the clients found it. Python's serializer registered a message with a nested enum `Status`, and a field of the outer `shop.Status`. The registry kept a schema in which
that field had the nested type, and SQL showed `PAID` for `LOST`. Where the changed name led nowhere, as for `google.protobuf.Timestamp` in a package `shop.google`, a valid schema was refused.

**Cause.** A descriptor is kept as source. The printer shortens the names of types, and does not look whether a nearer type has the short name.

**Fix.** The printed source is compiled, and the types that it uses are compared with the descriptor's. If they differ, or it does not compile, it is printed with full names. Every other schema keeps its text and its id.

**Tests.** `TestADescriptorKeepsATypeThatANearerOneWouldHide` and `TestADescriptorIsKeptWithShortNamesIfNoneIsHidden`.

## Versions that were stored wrongly

**How it showed.** An independent tester of that fix found that it stopped producers which had worked. After an upgrade their descriptor no longer matched the wrong version, its *misprint*.
One that registers got 409 if the two differ in a message's type, and one that only looks its schema up got 404.

**Fix.** A descriptor also yields its misprint (`state/schema/misprint.go`). If the subject has that, the right schema is added without a comparison, since it was admitted once. The misprint stays, so an earlier release still finds it.
A lookup, and a subject that is not writable, give the misprint until the right schema is there.

**Tests.** `TestAProducerGoesOnThoughItsDescriptorWasMisprinted` and `TestAReadOnlySubjectGivesADescriptorTheIDOfItsMisprint`.

**Cost.** Such a subject gains a version as each of its producers restarts, so an older schema can become the latest. And a real change whose only difference is that a field goes from the nested type to the hidden one passes for this case.

## Still open

The descriptor of a misprint is gone, so nothing can mend it, or the rows that name it. A broker of an earlier release goes on storing misprints, and after a rollback can refuse a descriptor whose misprint is not there: it was deleted, or never stored.
A changed descriptor is refused if it is compared with a misprint, as at a transitive level or before the unchanged one has been registered again. Delete the misprint then.
Comparing the new one's misprint instead would let real changes of type through. `TestAChangedDescriptorMayFollowTheMisprintOfTheOneBefore` is expected to fail.
