# A schema's own Protobuf option passed for one of etcd's

**How it showed.** An independent tester of the clients found it. A descriptor with a string option numbered 50001 on a field, or 50000 on a message, was refused with "unknown extension versionpb.etcd_version_field".
Those are the first numbers that anybody picks.

**Cause.** A descriptor was decoded with all the extensions that are linked into the program, and etcd's have these numbers.

**Fix.** The numbers that Protobuf leaves to each organisation, 50000 to 99999, are no longer looked up there. The printer finds them among the schema's own imports.

**Test.** `TestADescriptorsOwnOptionsAreNotTakenForEtcds`.

**Cost.** None.
