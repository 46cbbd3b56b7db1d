# The archive, backups, and the index of groups

## The problem

Seven years of the desk's quotes took 252 TB on three gateways' disks, and a backup meant stopping a gateway.
Each gateway deleted by its own limits, so they differed, and every reader had to find the one that kept most.
`export quotes` and `replay --from` read the log from its start, and nothing could say when two names had moved together.

## Choices

Only the chosen options were built, so these are arguments and not measurements.

| Question | Chosen | Dropped |
|---|---|---|
| Where the settings are | In the log, with the archive's state, as one entry of the catalog. All gateways act on the same, and its revision decides between two uploaders. | A table in the cluster file: gateways could disagree again. New kinds of record: the catalog has conditions and checkpoints already. |
| What is uploaded | Any range of committed entries, up to a checkpoint | Sealed segments. Their bounds differ between gateways, and a quiet log would have to close one each minute. |
| Who uploads | Gateways in turn, each stepping in after 10 s | One follower. It needs a fence and a failover, and hides a folder that only one machine has. The leader does a third of the work, on a lane. |
| Finding an entry | A tree of 32 children a node, whose top is written with each upload | Chained manifests, whose lookups and restarts grow with the archive. A list in the checkpoint: 7 million uploads in seven years. |
| Objects' names | The first entry and a random number, with hashes in the index | The hash as the name. A loser of a race could then not delete its objects, which the winner may share. |
| The cache | Parsed blobs in memory, fetched by range | Whole objects on disk. With 1,000 list views, one view's history would fetch all. |
| Finding the newest state with no cluster | Ten fixed names, two for each gateway, with the checkpoint inside | A listing. One name, which a paused writer could set back by hours. Checkpoints as objects of their own, which need collecting. |
| A restore | Edits the checkpoint's entry of the archive, and copies no entries. The folder halts until `gateways found`. | Copying the last hour back. |
| A backup | A copy of the archive | Streaming the log and a checkpoint to the command. That is a second path for the same bytes, but would work with no archive. |
| `export --from` | The highest quote time of each segment and run, which retention needed already | A bisection over seals. It misses quotes that a file stored long before their seal. |
| `replay --from` | The sealed returns | Old checkpoints of the prices, which would have to be kept. |
| The index of groups | Files at each publisher, of 1,024 steps in 64 shards by symbol, made from results | Records in the log, or objects in the archive. Both need a format and several levels to be quick from a bucket, and neither covers list views without decoding them at the gateways. |

Two things came up while writing. A drill that restores from the live archive would have become a second owner, and expired its
objects, so `restore` makes the operator say which is meant. And a check after the upload does not cover the hour in which the gateways could
still mend an object, so each is read again before it is released.

## What was not deleted

An archive switches off each gateway's limits, thinning, and the repair of history. Their code stays. `comove up` has no
store beside it, a cluster of 0.5.0 may have no shared folder, and its retention keys must go on working. Deleting `retainer`'s limits,
`history_repair`, `shelf` and `keepers` means requiring an archive of every cluster that deletes anything. That is the owner's to decide.

Queries that end with their caller, and places for live requests, were there already. A read of the archive ends within eight blobs of its caller's leaving.

## What a review found

| Finding | Change |
|---|---|
| A catalog that users had filled refused the archive's state, so nothing more was archived. | That entry does not count towards the limit. |
| A store that lost its newest index and the copy, as when it is set back, stopped the archive for good. | An upload goes back to the newest sound restore point, if that has all that is released. The root is read past the cache, which hid its loss. |
| So did an entry that every gateway had damaged, or a hole in thinned history. | The first is archived as lost once `gateways found --restore` has accepted it, and the second once every peer has refused it. |
| A wrong place switched retention off with no way back, and a cluster that had been restored read-only could never archive again. | `archive set` tries a new place first, and copies the archive to it. `archive off`. |
| A gateway that was refilled from beyond a damaged entry did not fetch the earlier ones, though they were not archived. | Without limits of its own it fetches all that is not released. No test. |
| A drill would have sent "interrupted" for every rule to the real pagers. A restore kept the old cluster's substitutes and drained machines. | `--drill` drops the destinations, and every restore drops `machines/`. |
| `export --from` a time that had expired could follow the tree into deleted indexes. | It starts at the oldest quotes. No test. |
| Each read of a stream with no older entry on the gateway, such as a new view's, fetched the newest root. | Gateways keep the runs of what they have deleted in memory. |
| `/v1/range` and `/v1/events` failed while the store was down. | The first try only kept the oldest blobs cached. It passed in the simulator and failed against a frozen MinIO: an export empties the cache, and hung reads fill the lanes. Now gateways hold each oldest entry apart, and a publisher remembers a view's first result for as long as its step is kept. |

Orphans are still not collected. Each gateway could note its upload's name in the store, and later delete what the tree lacks. But a stale
gateway's tree also lacks sound uploads, so that would be a new way to lose data, to save at most 64 MiB for each crash or outage.

## Measurements

All are by `bench/archive/trials.py`, with MinIO on the same machine and disk.

**`faults`**, once: 240 s of the desk's load, on a machine with a load of over 100. The store was killed twice, frozen three times for 25 s, slowed
twice to a fiftieth, and twice had its newest objects overwritten. Two gateways were killed. 20 screens got all of 225 versions, none late.
Every folder was then deleted. The restored cluster gave the 72,000,000 quotes with the generator's own checksum, the same 241 results, and the 241 live digests by replay.

**`growth`**, once, under a load of 100 to 240, so these show only that nothing grew tenfold. The first three include starting the whole cluster.

| Archive | On a gateway | Restart | Refill | Restore | Ten versions of quotes | of results | of replay |
|---|---|---|---|---|---|---|---|
| 129 MB, 600 versions | 61 MB | 4.4 s | 4.7 s | 2.3 s | 1.6 s | 0.5 s | 2.9 s |
| 1,300 MB, 6,000 versions | 88 MB | 1.4 s | 2.2 s | 1.4 s | 3.8 s | 0.2 s | 3.2 s |

**`baseline` and `latency`**, in turn on a quiet machine of 32 cores: the desk's load, 200 screens, 60 s. So a p99 is about the worst window.

| Close to groups, ms | p50 | p99 |
|---|---|---|
| No archive | 7.0, 7.8, 8.1 | 8.9, 11.6, 13.9 |
| An upload every 10 s | 7.9, 7.7, 8.1 | 18.0, 12.1, 16.0 |

The median p99 rose by 4 ms. How much of that is MinIO's own use of the disk is not known. Starting uploads between closes was not tried.
The gateways' archive lanes took 1.0 processor second for 109 MB.

**A book and expiry**, once, outside that script: 32 minutes of a small market, with no local hours and 4 minutes of history. The book held up deletions until its
positions were logged again, about every 15 minutes. A restore then gave the positions, though their first upload had expired.

## Missing

- Nothing was measured at the firm's load or against a distant store. One gateway uploads at a time, over one connection, and each byte crosses it three times. Reads fetch one blob at a time.
- An object that is damaged after its release is lost unless a backup has it, and only `archive verify` looks for that. A damaged index is read from its copy, but not mended.
- Mending needs the same bytes again. If an upgrade changes zstd's output between an upload and its mending, releases stop, with the alert.
- While the store is down, a publisher that has never read the start of history cannot give it ([later](what-the-screen-forgets.md)). Once all gateways
  have restarted, results of a list view's former definitions fail too.
- `earlier-*` files keep an archive from starting until they are moved. A backup needs an archive, and restores only to its newest point.
- `export quotes --from` may leave `version` empty for a site's first version, if that had only late quotes and the main log stored its closing part in an earlier segment.
- `plan` does not count the gateway's cache (64 MiB) or an upload's memory (about 200 MiB).
