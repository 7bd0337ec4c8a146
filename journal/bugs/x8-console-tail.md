# X8: the console's live tail killed a broker

**How it showed.** Four events of 9 bytes took a broker to 1.4 GiB at one look at the topic's page.

**Cause.** The whole row was rendered as JSON, and only then cut to 16 KiB. The bound on a value's entries had stopped the first case, but not long
field names in a list of sparse messages.

**Fix.** `column.AppendJSON` breaks off at the bound.

**Test.** `TestARowIsRenderedNoFurtherThanItIsShown`.

**Cost.** For a row that is cut, the page gives the size of the value, and no longer that of the text.
