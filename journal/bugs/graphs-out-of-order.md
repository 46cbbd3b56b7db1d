# Our clients could give graphs out of order

**Found by** a model tester. A model found the cause by reading.

**How it showed.** With groups first, `watch`, Python's subscribers and the screen gave the graph of a version before that of an earlier one. The manual says that graphs come in order.

**Cause.** Each publisher sends them in order, but one may pass over a graph that the other still brings, as when two connections begin at different versions. The clients passed each on as it came.

**Fix.** A graph is held until every earlier one has come or is given up. A publisher that says it is stale is not waited for, and any message, not only a graph, can end the wait.

**Cost.** After one publisher has passed over a graph, later ones come only when the other has reached it.

**Tests.** `tests/traces/graphs_in_order.json`, which all three clients failed. It was not made to happen on real processes.
