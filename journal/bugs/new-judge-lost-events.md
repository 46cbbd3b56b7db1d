# A judge that had just started lost events

**Found by** a tester (a model). Twelve groups drew together, and both judges were restarted in turn a window later. The market's view raised `formed` for 11 and for 9 of them, and listed no gap.

**Cause.** An event compares the window with up to 120 places before it. A judge knew only those that it had seen leave, and took the lack of them for "not rising".
A list view had what the reach held, by default 60. That lack is also the likely cause of [the drill's unsupported `formed`](../last-checks-0.5.0.md#the-drills-breach): a rise was tested only against the windows that were known.

**Fix.** A judge fetches a *lead-in* of 120 places before its reach, and its tapes keep that many. Each window carries the places before it, so a start, a jump, a new view and a list that changes judges all have them.
The lead-in holds no column, since a list's `unknown` depends on those. A vacated column rests for 120 places instead. Windows and digests are unchanged.

**Cost.** A judge that starts reads 480 steps in place of 360. In trading time it goes back by whole reaches, so 720. Each of its tapes keeps up to 480 more bytes an instrument.
If the log cannot give the lead-in, the judge starts without it.

**Tests.** `tests/e2e/test_events_over_restarts.py`, which gave 7 events of 10 before, and `LeadIn.*` among the unit tests of views and the simulations of gateways.

**Passed over.** Using only what the reach holds leaves half of the evidence out. A longer reach would change slots and retention.

**Wrong guess.** At first a list's market series still counted the returns beyond the reach as 0 where a horizon went into the lead-in. The unit test showed it.
