# A salvage topic ended a Java consumer of a pattern

**Who found it.** Independent testing of [the fix that brought it in](a-restores-topics-bypass-a-denial.md).

**How it showed.** A user could read `*` but not `salaries`, and subscribed to `.*`. After a restore, its poll threw TopicAuthorizationException for `tarn_salvage_1`.

**Cause.** Only Read was withheld. The wildcard still gave Describe, so Metadata listed the topic.

**Fix.** Where Read is withheld for that reason, so is Describe, unless its grant spells out that kind of name. A user who only describes topics still sees it.

**Cost.** An administrator with All on `*` and a denial of Read no longer sees such a topic without a grant. Judging Describe on one takes further passes over the user's ACLs.

**Test.** `TestARestoresTopicIsHiddenWhereItsReadingIsWithheld`, in `internal/state/access`.
