# One address of another catalog took a node's calls

**How it showed.** It was suspected by reading, and then shown by the test below: given its own three members and one of another catalog, a client read that one's keys.

**Cause.** The client sends its calls to the member with the latest term, and never compared etcd's cluster ids. The member in a node's own zone was not checked either.

**Fix.** The client remembers which cluster last answered at each address, and uses only the one that most addresses lead to. If none has most, and the answers disagree, it waits. It warns in both cases.
The id is not fixed for good, as a catalog that was lost is founded again at the same addresses. A node that can at first reach only the wrong address still asks it, and is then stopped by the bucket's marks.

**Test.** `TestAnAddressOfAnotherCatalogIsLeftAlone` in `internal/node/catalog`.

**A second way.** If one of its own members had never answered, no cluster had most addresses, and the stranger was trusted as soon as the others fell silent.
Now an answer without a majority counts only while no other cluster has been heard of. Test: `TestALoneAnswerIsTrustedOnlyIfNothingSpeaksAgainstIt`.

**Cost.** After a catalog is founded again, a client that knew the old one waits until it has heard from a majority of the new.
