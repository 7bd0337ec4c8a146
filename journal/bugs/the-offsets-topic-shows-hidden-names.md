# `__consumer_offsets` showed names that a denial hides

**Who found it.** A review of security.

**How it showed.** A user with Read on `*`, and a denial of one topic or group, found its name and commits in `__consumer_offsets` (promise 56).

**Cause.** The topic holds what belongs to all others, but was judged only by its own name.

**Fix.** The rule of [a restore's topics](a-restores-topics-bypass-a-denial.md) now covers it. A wildcard or a prefix does not reach it for a user from whom any topic or group is hidden. It is then not listed either, so a consumer of a pattern goes on.
A grant by name still does: a lag monitor needs all of it.

**Not chosen.** Filtering its events for each reader would make one partition differ by user, in its table too.

**Cost.** Such a user's lag monitor needs a grant by name, which Kafka does not ask for.

**Test.** `TestTheOffsetsTopicShowsNoNameThatADenialHides`.
