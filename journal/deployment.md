# Containers, Kubernetes and Parquet

Session 3. The developer was a model.

## One node a pod, and a set for each role

| Layout | Verdict |
|---|---|
| One StatefulSet, whose pods are machines that run `comove up` | It upgrades in order, but Kubernetes cannot pin an ordinal to a zone, so the file's zones would be wrong. Substitutes would also start inside pods that have no memory for them. |
| A StatefulSet for each zone, or each machine | Zones are right, but sets roll side by side, so three of five gateways could be down together. |
| **A StatefulSet for each role, and for each stripe** | Chosen. Sets may roll side by side, since each keeps a spare. The scheduler spreads each over zones. |

Only the last was built. Its cost is that the cluster file has no zones: a list view's two judges can share one, and its results then wait for the views to move.

The chart reads the cluster file itself, so there is no second description to keep in step. Its checksum leaves out settings and views, which need no restart.
The test rolls 20 pods to the made-up next release, at new addresses, with sets side by side, and no version was skipped. It passed at the first try. No real pod or Grafana could be had.

**Secrets.** Kubernetes' default mode is 0644. Accepting that everywhere would end the guard on shared machines, and accepting any read-only mount would end it under systemd's `ProtectSystem`. So it takes a read-only mount of memory.

**Certificates** are read again at a handshake, at most once a second, in the one class that makes TLS contexts. So producers and `watch` follow a renewal too, and nothing polls. A key that does not fit yet leaves the old pair in use.

**systemd.** Waiting until the nodes can serve would block the first machine of a planned cluster for good, since its log is founded later. So the notice goes after 10 s at the latest.

**The image** is 43 MB, of which a third is ICU's data, which libarchive brings in through libxml2.

## Parquet

| Library | |
|---|---|
| DuckDB from npm | It lacks its header. |
| Arrow from conda-forge | 124 libraries, in a separate program, and users would need micromamba. |
| pyarrow's wheel | No registry could be reached. |
| **Arrow from Debian 14's source, linked statically** | Chosen, as for librdkafka. It takes 22 core-minutes to build. Without SIMD it does not compile. |

A table becomes CSV text on up to eight threads, below the reader. A second path from typed columns to quotes would save the text, but would need each of the reader's checks again. As it is, 15 kinds of pandas frame give just what their `to_csv` gives.

`read --packed` of 18 million quotes in memory, on 16 cores, two runs each:

| File | MB | Seconds | Processor seconds | Peak MB |
|---|--:|--:|--:|--:|
| CSV with written times | 851 | 1.35, 1.35 | 7.1 | 625 |
| The same from pandas: floats, snappy | 193 | 1.37, 1.51 | 12.4 | 742 |
| Plain CSV | 671 | 1.07, 1.02 | 4.9 | 625 |
| The same from comove: decimals, zstd | 140 | 2.39, 2.23 | 11.9 | 692 |

**The goal, at least as quick as CSV, is about met for floats and missed for decimals.** Batches are decoded in turn, and Arrow takes about 50 ns for a decimal that is stored as bytes.
Untried: decimals of 18 digits, which are stored as integers but cannot hold a junk price of a billion, and several row groups at once, which unbounds the memory. Most of the peak is the sort's.

## Debian 13

`scripts/build` ran in a fresh root, on the tree as it was when Parquet came, and the main job and Parquet then worked there. GCC 14 had no complaint, and only two options of mimalloc had new names.
It was built again at `f8f5e740`, where `scripts/demo` gave groups. The tests have not run there. The root needed its host's setting that accepts the mirror's old release files. Arrow takes about half as long as a unity build.
