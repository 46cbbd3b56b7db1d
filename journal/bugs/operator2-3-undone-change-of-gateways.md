# An abandoned backup brought back a stand-in, and stopped the restored log

**Found by** a model that tested the operator's commands.

**How it showed.** One gateway came back on a backup from after a `replace --gone` that a restore had undone. The leader lost its
seat. After a plain `replace`, the gateway sometimes waited for good for a holder that no longer ran.

**Cause.** Rosters were merged by generation. Only a logged change said where it was made, and the folder that knew it never gave it up.

**Fix.** A roster is told with the eras of its teller's term and last commit. An era starts only once every gateway has been heard, so
one that has committed in it knows every earlier change. It ignores a teller from before that era, and such a teller takes its
roster whole, before it takes any part.

**Test.** `UndoneChange` in `tests/sim/log/restore_test.cpp`.

**Cost.** Up to 20 bytes in a roster, which is told twice more in each era.

Stamping the stand-in itself was dropped on paper: a gateway that missed it would ignore it for good once the log had
moved on an era.

## With the clocks set back

Eras follow the clock. If that was set back at the restore, to before the abandoned era began, the change still returned: in all 16
runs of `UndoneChange` with a day's difference.

**Fix.** A gateway that is past its gate and has a leader ignores a teller from a later era, since none can have begun. Seeds 16 to 23 show it.
The first attempt went by the era of the teller's last commit, and missed a backup whose checkpoint was from before the change.

**Still open** if all gateways start together, one of them on the abandoned folder. None is past its gate, and each side looks to the other
as an abandoned folder does under sound clocks. Ignoring the other side's roster until the vetting has spoken was dropped on paper: the abandoned
folder's roster may lack the gateways whose answers it needs, and then nobody passes the gate under sound clocks either. `tests/bugs/test_set_back_clocks.py` shows it.

Nodes also kept the abandoned era's name for the log, so a screen that reconnected kept its old history. They now take a gateway whose era falls
for restored (`tests/sim/gateway/set_back_test.cpp`).
