# A drill mixed with the real cluster, in three ways

**Found by** a model that tested the operator's commands.

**How it showed.** A site's drill fed the real screens. `archive set` for a drill of the main log moved the real site's archive. A drill at a dead gateway's address took real producers' quotes.

**Cause.** A drill keeps the cluster's id and tokens, and looks like its log's successor.

**Fix.** A site says in its greeting that it is a drill, in a way that older gateways refuse too. Commands for a drill leave real sites alone. Callers follow a drill only if their file lists none but its gateways, which clients of 0.8.0 do not check. We first asked only for most, and let forwarded ports pass. A second model got round that with a machine's other name, and with two retired machines. So a drill can no longer be reached through forwarded ports. One that has every address of a producer's file still cannot be told from the real log. An id of its own would be simpler, but `restore` cannot know that the file which it would rewrite is not the real one. The second model also found that `split` and `retire` reached real sites, and that asking each site whether it was a drill left out one that had been added to the drill. A site is now the drill's once it has linked to it. A trial feed still goes to whichever site the drill's file lists, so that file need no longer list the real ones.

**Test.** `tests/operations/test_archive_slips.py`.

**A regression,** found by a tester (a model). After `gateways replace` in a drill, every running node refused all its gateways, since the file that it had read listed a seat that was gone.
A process now remembers a drill that its file has once meant. The test is `test_the_nodes_of_a_drill_go_on_once_a_gateway_is_replaced`.
A new feed was also refused while a drill grew to five gateways, as the file lists them before they have seats. Three gateways in common are now enough. That case has only the tester's script.

**Producers of 0.8.0** could still feed a drill at an address in their file. They are known by a greeting without `dialed`, and a drill now refuses them, so a trial feed needs a newer client. The test is `test_a_drill_takes_no_producer_that_cannot_tell_it_from_the_real_log`.
