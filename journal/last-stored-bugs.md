# The last known issues of the archive and the stored formats

Session 4. The testers were models. Only the chosen options were built, so the others are arguments.

## A follower missed a restore

`watch --position` keeps marks of its results, and stopped looking once the newest still stood. A mark was the digest and the groups, and those come out the same again once producers have resent their quotes.
A restore that corrected one misprint so left a recorder with 61 wrong digests.

| Option | Verdict |
|---|---|
| A checksum over all results so far | To prove that nothing has changed, it must read them all again. |
| The log records each restore and its last kept version, and publishers serve that | We began with this. It needs a stored entry, a request, a bound for each view's last result, and a rule for backups of abandoned histories. |
| **A mark has the time at which the log took the result** | Chosen. The API gave that already, as `stages_ms.decided`. A view's results are logged in order, so one that stands vouches for all before it. It also covers disks that are put back with no command. |

## Release 0.7.0 made wrong windows

We ran its commands against a log of format 7. `replay` refused clearly, but advised `--stored-returns`. That and `export graph` took a residual view for a plain one, and exited with 0.
`export quotes` printed half of the quotes, and called the next batch damaged. `wire::kRules` exists for this, and nobody had raised it for residual views.

It is now 2. Gateways had refused all steps to a program with older rules, but 0.7.0's `feed` reads steps to compare prices. So it still gets them, and its own tape refuses to make windows of them.
Marking only the steps with residuals would have kept its plain graphs, but a residual view has steps with none on its first day.

## A place that cannot be read

A take-over only warned of it. It is now a loss like any other, and needs `--accept-loss`. The same slip was in a restore from folders: an empty mount point had no restore point, and so seemed not to go further.

## A place that is full

A place lagged only if it failed as the turn began, and a full one answers. Now it also lags if it refuses an upload that the other takes.
That alone would have made things worse, since nothing expired while a place lagged, and expiry is what makes room. So things now expire while it answers, up to what its own newest restore point needs.
A turn that only copies to the place that lags now counts too. Otherwise one that was over 32 uploads behind could never catch up beside a full one.

Random faults then showed a loss, in 1 seed of 30. A place had caught up, but was full again before it got a new restore point, and what its old one needed expired.
Expiry had gone by the log's word on the newest point. It now asks each place, unless that turn has saved one in both.

A place with no room for all that it has missed must still be replaced. Letting its restore point expire would leave it with no whole state for that time.

## A book that the archive has lost

The publisher took the failed read for an outage, and asked for ever. Gateways now say that it is damage, and the reader passes over it once all have said so, as `export` does.
An empty mount point lacks every object too. A page of alerts that is taken for lost stays empty, so it counts as damage only if each place still has its `owner`.

## Issues that were none

| Listed | Found |
|---|---|
| History passes over entries that another disk has | [Fixed in 0.7.0](bugs/seed-721224-gap-over-kept-history.md). The line came back with the shelved README. |
| `export quotes` leaves out the quotes between two lost entries of a step | Only if a seal is lost too, and with it their names. The test now asserts that nothing sound is left out otherwise. |
| `export quotes` ends at a hole while a gateway is down | That gateway may have the entries, so going on could leave out sound quotes. |
| Changes of views get 429 after a restore | Only those that add load, and only while the judges are late, as at any time. |

## Edits and retention

Retention can take up to 7 s more of a list view's results than of the steps. Runs are staggered by name, so any cut falls inside most views' runs, and keeping 8 s more only moves the cut.
To avoid it, retention would have to rewrite the first result of every view. The ten steps before the newest window are always kept, so no view's present run is at stake. We left it.

## Three old scripts

They could not set themselves up, and each passes once that is mended. No bug lay behind them.

| It expected | But now |
|---|---|
| `export` to exit with 0 across an outage's gap | Any gap exits with 1. |
| Gateways to release their copies to one folder | That takes two folders or a bucket. |
| 205 MB of random quotes to seal three segments | They are stored in fewer bytes. |
