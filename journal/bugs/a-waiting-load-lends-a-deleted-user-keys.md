# A waiting load lent keys to a user who had been deleted

Independent testing of the guards deleted a user while that user's load of `live` waited for a hung store. The load was answered 8 s later, with the table and keys to its files.
The gate had read the rights only when the request came. It now reads them before each write of a reply, which `TestRequestDoesAndShowsNothingByARightThatItHasLost` shows.
[The account of revoked rights](../permissions-at-each-commit.md) has the fix and its cost.
