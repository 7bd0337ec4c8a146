# A rotation of passwords that included the caller's was half done

**Who found it.** Independent testing of revocations. The release before had it too.

**How it showed.** `admin` changed its own password and three others in one request. The connection broke, and the other three old passwords still worked.

**Cause.** Users are committed one at a time. The caller's commit ended its login, which closed the connection and stopped the rest.

**Fix.** The caller is changed last. A connection whose login ends during AlterUserScramCredentials gets up to 3 s to send that reply. It can do nothing else meanwhile, since each request and commit checks the login.

**Cost.** If the store takes longer than that, all the changes are made but the reply is still lost.

**Test.** `TestRotationThatIncludesTheCallerIsWholeAndAnswered`.
