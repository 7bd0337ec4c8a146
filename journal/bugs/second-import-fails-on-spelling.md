# A second import failed if two versions differed only in spelling

**Who found it.** Independent testing of clients and connectors.

**How it showed.** A subject had `"long"` in one version and `{"type":"long"}` in the next. The first `tarn schema import` passed. The second, which the guide runs at the switch, failed with "has a version 1".

**Cause.** Both have one normal form. The registry looked only at the newest version of that form, found another id there, and took the older for a new version.

**Fix.** If a request gives an id, only the versions with that id are looked at.

**Cost.** None.

**Test.** `TestAnImportCanBeRepeatedThoughTwoVersionsDifferOnlyInSpelling`, in `test/schemas`.
