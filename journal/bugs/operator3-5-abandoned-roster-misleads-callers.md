# A gateway on an abandoned backup sent its callers to dead addresses

**Found by** a model that tested the operator's commands.

**How it showed.** One gateway started on a backup from after a change that a restore had undone. It was set aside and refilled, but nodes, sites and
producers that had reached it in its first milliseconds followed its roster, and never came back.

**Cause.** A gateway told its roster before any peer had vetted its folder, and callers went by generations alone.

**Fix.** A gateway with a seat tells callers nothing until it is past its gate or has a leader. One without a seat must tell, so callers also ignore a roster from
an era before the one that they know, and give up one that they took as soon as they hear of a later era. Links that only read the clock hear of no eras, so one without a seat tells them only after 3 s, by when its peers have corrected it.
Without that, the gateway misled its own clock and stayed `catching up`.

**A regression on the way (fixesH-1).** At first it never told them. A model that tested the fix found that a publisher whose old file led only to a
replaced gateway, since restarted, then had no clock and served nothing. The first test file below now covers that too.

**Another (fixesH-2).** The Python client did not notice an era that falls, so after a restore under set-back clocks it now ignored every roster. It notices that as the C++ one does.

**Tests.** `tests/sim/gateway/abandoned_roster_test.cpp`, `python/tests/test_abandoned_roster.py`.

**Cost.** While the gateways have no leader after a restart, a caller with an old file does not learn of changes. If a gateway that
has no seat by an abandoned folder is also cut off from its peers for 3 s, callers' clocks can still follow it.

## A backup from between a restore and its undoing (operator3-6)

By that folder's own eras the living roster was an undone one, so it was ignored and the gateway kept `no seat`. A roster from a later era now
comes first. `FromBetweenARestoreAndItsUndoingAreSetAside` in `tests/sim/log/restore_test.cpp` shows it.

## The operator's commands

`comove gateways` merged the rosters of all that answered. So a gateway on an abandoned folder, which the command reached and its peers did not, gave it an undone change, and
`replace --gone` would have imposed that. The roster of a gated gateway now counts only if it has reached the era of those that run. `IsLeftOutOfTheOperatorsSurvey` in
`tests/sim/gateway/abandoned_roster_test.cpp` shows it.
