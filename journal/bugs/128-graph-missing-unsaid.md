# The page never said that the graph was missing

**Found by.** A model that tested the screen.

**How it showed.** With the correlators paused it said "No searchers" beside "2 searchers", and an older version's count
of edges.

**Cause.** The last count stood in for a graph that had not come, and searchers without a graph to search were blamed.

**Fix.** The notice is "Graph missing", and a count of edges gives its own time.

**Test.** `tests/browser/test_troubled_screen.py`.
