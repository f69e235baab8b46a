# A filtered exact scan of long lists held its lane

**Found by** reading 0.2.0.

**How it showed.** An exact scan of an index makes its rows from the table's records. A page ended after 2,048 records, but with `each` a record has up to 256 entries.
If a filter refused them all, one turn of the lane made up to half a million.

**Fix.** Each entry counts as an examined row. Such a scan so takes more pages.

**Test.** `TestAFilteredExactScanOfLongListsStopsEarly` made 25,600 entries in one turn without it, and now takes 13.
