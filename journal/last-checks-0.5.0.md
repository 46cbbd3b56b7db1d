# The long checks of release 0.5.0

These are too long for CI. All ran on one machine of 32 cores that had other work, with the cluster's machines as network
namespaces or loopback addresses. The code was that of commit `807af30`, which lacks the release's last fixes.

| Check | What was checked | Outcome |
|---|---|---|
| `together` | 1,004,044 quotes and 1,284 results | Every promise kept, and every limit met |
| `arenas` | 4,147,863 quotes and 209 results | The same |
| The drill | 63,333,982 quotes and 1,459 results | Every limit met. One breach of *true*, below. |
| `desk` for 30 minutes on three machines, of which one was killed or paused 85 times | 1,800 windows on 200 screens | None late, skipped or different between screens. The slowest groups took 125 ms. The comparison with a replay was lost to a mistake in the harness. |

The [mutants of the rejoin gate](rejoin-gate.md) were run again too, and so was an upgrade of a loaded 0.4.0 cluster with TLS, a
site and twins, by a tester that was a model. None of its 1.85 million quotes was lost or stored twice, and old windows kept their digests.

## The drill's breach

A group of 12 raised `formed` in a view with a horizon of 3 and a window of 75. Its mean correlation was 0.794, and had been 0.682, 0.720,
0.745 and 0.811 in the windows that ended 30, 60, 90 and 120 steps before. The checker wants it above the last of those. The group was
a true clique, and had been off the list for 25 results or more.

Every judge had been killed 87 steps before, so none had that window whole, and [the manual](../docs/api.md) says that such windows lack
steps. That is the likely cause, but the judge's own figures were not kept, so it is not proven. Neither the product nor the checker was
changed. Raising no event for 120 steps after a judge starts would lose true ones.
