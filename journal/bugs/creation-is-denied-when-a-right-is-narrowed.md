# CreateTopics was denied to a user who had the right throughout

**Who found it.** Independent testing of [the fix that caused it](../permissions-at-each-commit.md).

**How it showed.** A user had Create on a prefix, and lost Create on the cluster. The topics that were under way got `CLUSTER_AUTHORIZATION_FAILED`.

**Cause.** Either right is enough, but the warrant noted the first that was found, and demanded that one at the commit.

**Fix.** `Rights.AllowsEither` notes both as one use. The registry's "Read or Write" had the same mistake, and uses it too. Asking in the other order would only have moved the bug to a right that is widened.

**Cost.** A noted right takes 32 bytes instead of 24, and a pair one small allocation.

**Test.** `TestCreationGoesOnWhileEitherOfItsRightsLasts`.
