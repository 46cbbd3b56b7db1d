# Replaced gateways, wiped, founded a second log

**Found by** models that tested the log and the operator's commands.

**How it showed.** Started on empty folders with the first cluster file, the three acknowledged quotes that the cluster never got.

**Cause.** Three empty gateways that agree are a founding, and nobody who knew better ever called them.

**Fix.** A seat remembers its last three addresses, and every gateway keeps calling those with the roster. An empty gateway then
shows `no seat`, and sends producers on. One that has founded a log meanwhile stops, and keeps its folder.

**Test.** `test_replaced_gateways_that_start_empty_take_no_part`.

**Cost.** Each gateway dials each former address five times a second, for good.

**Not done.** A call can take 200 ms, or never arrive. Until then a producer that starts with the old file can be acknowledged.

**No fix exists while three gateways found a log by agreement.** Take two histories. In one, `plan` has just written the file, and
its three gateways start for the first time. In the other they were replaced and wiped, and start with that file out of the present
gateways' reach. The three and their producer have the same disks, files and messages in both, so they act alike, and in the
first they must acknowledge.

| Option | Against |
|---|---|
| `gateways found` for every log | The README's commands and `plan` would need another step, which ends up in a service file. |
| A note beside the cluster file, or an expiry in it | The first file's copy has no note, and a plan may be started months later. |
| A note elsewhere on the machine | A reinstalled machine has none, and a cluster could no longer be emptied and started again. |

What such a log acknowledged stays in its folders, and `status` says how to export it. A single gateway's backup from before it grew
has [the same argument](../founding.md#a-backup-from-before-the-growth). Both have a test in `tests/bugs/test_identity.py`.
