# A given-up pair of the catalog returned at the wrong moment, and led again

**Found by** the test of restores, [in 2 of about 90 runs](bug-second-catalog-by-a-lost-give-up.md). We staged the moment in the simulation, to see whether absences had mended it.

**How it showed.** Two of the catalog's three nodes are stopped and given up, and return within seconds of that. In 35 of 600 seeds they elected a leader beside the third's, which confirmed reads. In one more, an intact store was set aside. No seed lost the outcomes of changes, as those first runs had.

**Cause.** The third's new leader records the give-up only after its roll call. Meanwhile it answered the pair's question, by a view that did not show it. That ended their absences, so they counted each other's votes again. The model let nobody confirm a node of the catalog.

**Fix.** The leader refuses a read from such a node until the view shows the give-up. All 600 seeds then passed.

**Cost.** Those nodes wait up to 2 s longer.

**Tests.** `TestTheCatalogKeepsItsOutcomesThoughAGivenUpPairReturnsAsTheThirdGoesOn`, with a planted bug, and `model/absence.pml`, which breaks under `-DNO_RECORDING_FIRST`.
