# PyIceberg read the old column of a retyped field in a map of lists

**Found by** independent testing of the tables.

**How it showed.** After a change from long to double it summed to 500, not 1050, for good.

**Cause.** Where a list or map lies directly in another, PyIceberg has Arrow cast the file's values, and Arrow pairs members by name. In the files `price` is the old column.

**Fix.** No schema can give that client the right values as `price`. So at that depth it gets the complete column under the files' name, `price_double`, and no column whose name in the files would mislead.
The commit puts those names in a table property, since a load does not read the layout.

**Wrong guess:** that the old column is always spare. Independent testing found that after a change of unit no column has the name, so leaving the old one out hid its values, from Polars too.
Such a struct now keeps its shown names and gets a required member that no file has. PyIceberg fails on that, and Polars reads all else rightly.

**Not chosen.** Refusing the table would take all its other columns too. Moving no name at that depth would take it from every engine.

**Cost.** Polars loads through PyIceberg, and so loses the name as well, though it was right.

**Tests.** `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`.
