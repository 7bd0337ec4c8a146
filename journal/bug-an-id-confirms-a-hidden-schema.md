# A schema's id confirmed a guess at a hidden subject's schema

**How it showed.** A user who may write one topic registered a text under its subject. The id was an old one if any subject had that text, and a new one otherwise.
It took the whole text, and told no subject's name. Each wrong guess is stored, and counts towards the user's [limits](../docs/limits.md).

**Cause.** One text had one id in the whole registry.

**Fix**, from format level 3. A user gets an old id only if the subject has had it, or the user may read a subject that has it, or has registered it first. Otherwise the schema is stored again
under a new id, just as a wrong guess is. So a GUID can stand for several ids. A lookup by GUID gives the first that its user may read, and a table takes the one of its own topic, or else a shared one.
Super users and open clusters still get the first id.

**Tests.** `TestAnIDDoesNotConfirmAGuessAtAHiddenSubjectsSchema`, `TestASchemaHasOneIDForAllWhoMayKnowOfIt`, `TestAGUIDTypesATopicsRowsThoughItsFirstIDIsAnotherTopics`.

**Cost.** A schema that strangers share is stored, and charged, once for each. Say that two of them have registered it for their topics, and a third copies events from one topic to the other unchanged.
Those then name an id that the second topic's subject lacks: its table keeps them whole, and its consumers need Read on the first topic to look the schema up.
Ids still come from one series, so they tell how many schemas others have registered.

## Still open: before `tarn upgrade`

An older node finds only a GUID's first id. If that is hidden, it refuses the lookup, and keeps whole the events that name the GUID in a header. So no second id is given while such a node may run.
That was argued, not run. **Test:** `TestAtLevelTwoAnIDDoesNotConfirmAGuessAtAHiddenSubjectsSchema`, expected to fail.
