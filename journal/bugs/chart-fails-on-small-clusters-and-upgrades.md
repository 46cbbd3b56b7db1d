# The chart failed on small clusters, through upgrades and with full disks

**Found by** a model that tested the chart with Kubernetes' own controllers, and pods as processes. No real pod was run, before or after.

| How it showed | Cause | Fix |
|---|---|---|
| Two gateways were never placed on three workers. | The spread counted the tainted control plane, and was strict by zone and by machine. | It honours taints, and is strict by one key. |
| An upgrade took the last judge while the other was down, or could not yet be found by its name. | A set's own update heeds no disruption budget and no name server's cache. | A node that is told to stop serves on until a partner answers by name, for up to ten minutes. |
| An upgrade that brought a limit stopped at the first full gateway. | It was not ready without a leader, and there was none until most had the limit. | A gateway that could store is ready while most others cannot. |
| `status` promised two machines where there were three. | Each pod was a host. | Each node reports its machine. |
| `helm install` failed with the names of 40,000 instruments. | A ConfigMap has 1 MiB. | `plan` refuses over 900,000 bytes. The chart still cannot take more. |

**Options that we left.** `OrderedReady` cannot be set on a set that exists, and would not replace a pod while an earlier one is down. A delay before readiness covers the cache, but not the partner that is down.
A larger disk still takes an edit of its claim, since a set's claims cannot change.

**Wrong guess.** We first asked that the gateway with room had also rejoined. The upgrade then still stopped at it.

**Cost.** The last pod of a set can take ten minutes to stop, while the log runs.

**Tests.** `tests/operations/test_nodes_in_pods.py` and `test_containers.py`, and `AGatewayWithRoomIsReadyWhileMostAreFull` in `tests/sim/archive`.
