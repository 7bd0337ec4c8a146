# `tarn up` would not migrate a folder on other ports

**Found by** the first migration of a recorded cluster of level 4, before level 5 was released.

**How it showed.** With another `--port-base`, it said that its own store might be a copy.

**Cause.** Nodes know the stand-in store by an alias that outlasts its ports, and the migration was not given that. Earlier levels listed no addresses, so nothing had compared them.

**Fix.** The migration gets the same aliases. It costs nothing.

**Test.** `TestAnEarlierReleasesFolderIsMigratedServedFoldedMergedAndRestored`.
