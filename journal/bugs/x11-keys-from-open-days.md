# X11: securing an open folder kept the store's keys

**How it showed.** Keys from one anonymous `loadTable` listed, read and deleted objects after `tarn up --secure`.

**Cause.** Securing added secrets, and kept the store's key.

**Fix.** A secured folder gets a new key, once. So does one that an earlier release secured, since nothing says whether it was ever open.
For one's own nodes, `docs/security.md` says which keys to withdraw.

**Test.** `TestSecuringAFolderReplacesTheStoresKeyOnce`.

**Cost.** A tool that was given the stand-in store's key must read it again from `cluster.json`. The folder's settings gain one field.
