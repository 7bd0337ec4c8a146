# `tarn schema import` exited 0 while an id meant another schema

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A trial had registered a subject on Tarn, so the import rightly failed. The operator deleted the subject, and the next import passed. The id still meant the trial's schema, and SQL swapped `fare` and `tip`.

**Cause.** A version was compared by registering it again, which cannot be done with a deleted one. Of those, only the ids were compared.

**Fix.** The import has Tarn look up both texts, deleted versions included, and they must find the same one. Comparing the texts themselves would refuse another spelling. A version that is deleted only on Tarn is named too.

**Cost.** Two requests for each deleted version in a repeated import.

**Test.** `TestImportTakesNoDeletedVersionOnTrust`, in `test/schemas`.
