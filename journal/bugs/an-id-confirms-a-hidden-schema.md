# A schema's id confirms a guess at a hidden subject's schema

**How it shows.** A user who may write one topic registers a text under its subject. The id is an old one if any subject has that text, and a new one otherwise.
It takes the whole text, and tells no subject's name. Each wrong guess is stored, and counts towards the user's [limits](../../docs/operate/limits.md#limits).

**Cause.** One text has one id in the whole registry.

**Tried, and undone.** From format level 3, a user who might read no subject with the text got a new id for it. That was built, and the test below passed.
But two teams that share a schema then had two ids for it, and events name only one. When the second team's events were copied unchanged to another topic, and an operator
registered the schema there, that subject got the first team's id. The copy's rows stayed untyped, and its consumers got 404 for every event. An independent tester of the
columns found that on a secured cluster, with stock clients and no fault. It is worse than the leak, so the change was undone. `TestCopiedEventsKeepTheirSchemaThoughAnotherTeamHadItFirst` keeps it so.

**Why it was not mended**, argued and not run. A copy works only if an id can be read, and types a table's rows, wherever the topic's own subject has the same text. A guesser can then register
its guess, and try the earlier ids, which are few, by a lookup or in events of its own. That is the same leak. Only making every copy name its source would close it, and no client does that.

**Test.** `TestAnIDDoesNotConfirmAGuessAtAHiddenSubjectsSchema`, expected to fail.

**Looked at again,** argued and not run. [A later check](../limits-that-no-server-can-fix.md) proposed a new id for such a user, which is what was undone above.
An id that is a hash of the text would be the same for a right guess and a wrong one, and copies would work. But 31 bits collide, and ids would no longer count from 1 as clients of Confluent's registry see them. It was not built.

**Why no numbering helps an id that exists.** The owner of a mirror topic, with rights on that alone, registers the source's text, and its consumers ask for the source's id. They must get the text.
A guesser sends the same requests, and asks for each small id. `TestTheOwnerOfAMirrorTopicNeedsNoRightOnItsSource` holds the first to that.

**What a hash would need for new ids,** argued and not built: a secret key, or a guesser crafts a collision and watches it move; a stored order, since tables order schemas by id;
another guard against reuse after a restore than skipping a million; and a spelling for each subject, since an id keeps its first one and that confirms a guess by itself.
