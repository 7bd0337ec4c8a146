# An event brought a hidden schema's fields into its own table

**How it showed.** It was found by [reading the new code](../security-review-of-new-code.md). On a secured cluster, a user who writes one topic put another schema's id into a value, and that topic's table got the schema's columns. It worked for
a subject with another topic's very name, which that topic's ACLs guard, and for a shared subject that refers to another topic's.

**Cause.** The check knew only subjects of the form topic, hyphen, suffix, and did not follow references.

**Fix.** A subject with a topic's name is that topic's. A shared schema types nothing if it needs one that is only another topic's.

**Test.** `TestAnEventCannotBringAnotherTopicsFieldsIntoItsTable`. All three cases failed before.

**The fix's own bug.** It looked through all subjects for each reference. With 5,000 subjects, 64 events that named schemas of 256 references cost 1.3 s of a core, in every fold anew.
The subjects are now gone through once for all of them: `TestEventsThatNameSchemasWithManyReferencesCostAFoldLittle`.

**Cost.** Such events are kept whole. Columns that a table has already stay.
