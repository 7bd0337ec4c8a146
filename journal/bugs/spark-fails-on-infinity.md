# Spark failed on `live` if a filter compared with infinity

**Found by** independent testing of the tables.

**How it showed.** `speed < double('Infinity')` gave "Invalid value for conversion to type double".

**Cause.** A plan repeats the filter with each file. Java's library writes infinity as a string, and cannot read that.

**Fix.** It gets `true` in place of such a filter, as it does for a long one. That costs only the skipping of row groups.

**Test.** `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`.
