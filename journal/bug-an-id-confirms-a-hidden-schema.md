# Open: a schema's id confirms a guess at a hidden subject's schema

**How it shows.** A user who may write one topic registers a text under its subject. The id is an old one if any subject has that text, and a new one otherwise.
It takes the whole text, and tells no subject's name. Each wrong guess is stored, and counts towards the user's [limits](../docs/limits.md).

**Cause.** One text has one id in the whole registry.

**Left to try.** A new id whenever the user may read no subject that has the text. That was not built: a schema that topics share would then have several ids, depending on who registered it,
and whatever finds a schema by its GUID gets only the first. Ids come from one series, so they would still tell how many schemas others have registered.

**Test.** `TestAnIDDoesNotConfirmAGuessAtAHiddenSubjectsSchema`, expected to fail.
