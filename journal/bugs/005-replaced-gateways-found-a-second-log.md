# Replaced gateways, wiped, founded a second log

**Found by** models that tested the log and the operator's commands.

**How it showed.** Started on empty folders with the first cluster file, the three acknowledged quotes that the cluster never got.

**Cause.** Three empty gateways that agree are a founding, and nobody who knew better ever called them.

**Fix.** A seat remembers its last three addresses, and every gateway keeps calling those with the roster. An empty gateway then
shows `no seat`, and sends producers on. One that has founded a log meanwhile stops, and keeps its folder.

**Test.** `test_replaced_gateways_that_start_empty_take_no_part`.

**Cost.** Each gateway dials each former address five times a second, for good.

**Not done.** A call can take 200 ms, or never arrive. Until then three empty disks cannot tell that they are not new, so a
producer that starts with the old file can still be acknowledged. Only a command at every founding would end that.
