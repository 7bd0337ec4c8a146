# Rolling forward gave a schema's id to another schema

**Found by** independent testing of the operator's tools.

**How it showed.** A registration waited for the bucket, but `versions/latest` showed its id at once. An event with that id was acknowledged, and the catalog was put back by a second.
Rolling forward kept the event, and the next schema got the same id. SQL then showed a price as a refund.

**Cause.** Only the registry's writes waited for the transcript.

| Option | Verdict |
|---|---|
| Each era skips ids, as a restore does | Every restart would jump by a million, and the event's id would still be unknown |
| Every read waits for the registry's last change | One registration during an outage of the store would stop all lookups |
| **An answer waits for the schemas that it shows** | |

Only the last was built. Once an image has the schema, a catalog from before it is refused, and a restore brings it back.

**Cost.** A reader of a schema that is under half a second old waits for the rest of that. While the store takes no writes, a schema that was registered meanwhile is not shown, and nor is its subject's `latest`.

**Tests.** `TestNoIDIsShownBeforeTheBucketHasItsSchema`, and on real processes `TestNoIdentityIsGivenOutTwice`, which now also reads ids.
