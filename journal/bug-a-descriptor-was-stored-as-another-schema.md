# A Protobuf descriptor was stored as another schema

**How it showed.** An independent tester of the clients found it. Python's serializer registered a message with a nested enum `Status`, and a field of the outer `shop.Status`. The registry kept a schema in which
that field had the nested type, and SQL showed `PAID` for `LOST`. Where the changed name led nowhere, as for `google.protobuf.Timestamp` in a package `shop.google`, a valid schema was refused.

**Cause.** A descriptor is kept as source. The printer shortens the names of types, and does not look whether a nearer type has the short name.

**Fix.** The printed source is compiled, and the types that it uses are compared with the descriptor's. If they differ, or it does not compile, it is printed with full names. Every other schema keeps its text and its id.

**Tests.** `TestADescriptorKeepsATypeThatANearerOneWouldHide` and `TestADescriptorIsKeptWithShortNamesIfNoneIsHidden`.

**Cost.** The descriptor of a version that an earlier release stored wrongly is gone, so nothing can mend that version, or the rows that name it. Its producer now registers the right schema as a new version.
If the two differ in a message's type, that is refused as incompatible until the wrong version is deleted. A broker of an earlier release goes on storing the wrong one.
