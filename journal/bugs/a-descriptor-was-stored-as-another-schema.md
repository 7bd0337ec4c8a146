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

## Giving the descriptor its own id

Keeping the old id left the rows of such a producer wrong for good, and gave a real change of type the old id too. The text cannot tell the two apart, but the release that stored it can.

**Marking.** A migration could have marked the old versions. Marking the new ones as `verified` needs no migration, and says the same.

**Fix.** A descriptor that matches an unverified misprint is registered as a new version, without a comparison. The subject notes which schema was meant, and later comparisons use that in the misprint's place,
also among the references of another schema. That is what the first attempt lacked, and why it stopped the importers. Against a version that may be a misprint and is not yet mended, a changed descriptor may also
pass by its own misprint. A look-up, and a read-only subject, still give the old id, since they can give no other.

Descriptors that lost their `rules` go the same way.

**What it costs.** A real change from the nested type to the hidden one passes unchecked if the version before it is of an earlier release. Rows that name a misprint stay wrong; the broker logs the subject.

## No more guessing

That unchecked change was a wrong answer, and nothing in the text could tell it from a misprint. So all of the above about stored misprints is deleted: such a descriptor is an incompatible change like any other, and gets 409 with the reason.
Its producers stop until an operator deletes the old version or relaxes the level. Rows stay as their schema says. Test: `TestADescriptorThatAnEarlierReleaseStoredAsAnotherSchemaIsAnIncompatibleChange`.
