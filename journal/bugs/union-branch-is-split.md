# A branch of an Avro union that was widened or renamed was split between two columns

**How it showed.** Found by an independent tester of the tables. After `["null","int","string"]` became `["null","long","string"]`, or the branch `Old` became `New` with an alias, each of the two columns had only its own version's rows. An Avro reader finds them all in the new branch.

**Cause.** `shred.Relate` knew a branch only by its type's name, and so took the two for different fields.

**Fix.** Two branches are one field if both are numbers, both are string or bytes, or an alias links their types. They stay apart if a version has them side by side: adding `long` beside `int` retypes nothing. It takes format level 3, as all fills do.

**Cost.** A table's files are read once after such a version, as after any rename. A row then has its value in both branches' columns, so adding the two counts it twice.

**Tests.** `TestARetypedBranchOfAUnionIsInBothItsColumns` and `TestARenamedBranchOfAUnionIsInBothItsColumns`, in `internal/format/tablefile`.
