# `tarn limits free-schemas` trusted layouts to list every schema

**Who found it.** Independent testing of the operator's tools, and then of the first fix.

**How it showed.** A dead-letter topic had values of 70 schemas of other topics. Six of those were removed, and their ids gave 404. So were schemas that were registered after the fold, that came after the 64th in one fold, whose values fit no column, or whose topic had `table.columns=none` until just before.

**Cause.** A layout lists what a table needs for its columns, within bounds. The command took that for all that events name.

**What failed.** Refusing while a list was full or a topic had `table.columns=none`. That let any user block the operator, and missed the other four cases. Reading only those tables would miss them too: nothing in a layout shows them.

**Fix.** If the layouts leave any schema to remove, the command says so and reads every table's files, 16 page groups at a time. It keeps what a key, a value or a schema header names, and stops once all are found. If a file has gone, it reads the table's new ones. If one cannot be read, it removes nothing.

**Test.** `TestOnlySchemasThatNoEventNamesAreFreedWhateverTheLayoutLists`, `TestAKeyKeepsTheSchemaThatItNames` and `TestNoSchemaIsFreedWhileATableFileIsMissing`.

**Cost.** One read of all tables, also without `--yes`; not measured on a large cluster. Binary data that begins like a schema's id keeps that schema. Events that arrive during the read have [an account of their own](free-schemas-misses-events-sent-meanwhile.md).
