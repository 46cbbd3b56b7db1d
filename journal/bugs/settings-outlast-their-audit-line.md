# A change of settings could outlast its audit line

**Found by** a model that wrote the shelved work.

**How it showed.** In the simulator, all gateways were killed as new settings took effect. The settings stayed, and the trail had no line for them.

**Cause.** Settings, splits and retirements are no changes to the catalog, so their lines cannot be part of them. Each line waited in the gateway's memory while its change went ahead.

**Fix.** The gateway holds the request until its line is committed. So a line records an attempt, also one that is then refused.

**A second round.** At first the request went ahead after 2 s all the same, since refusing it would keep a split from a site that is cut off. A tester (a model) then killed such a site, and the line was lost. Now the gateway first syncs its waiting lines to its folder, and refuses the request if it cannot. The file stays until the log has them: it used to go at the start, so a second crash lost it. Each line has its own key, so one that is sent again is printed once. `tests/operations/test_audited_changes.py` and `Users.ASavedLineOutlastsLossesOfPowerAndIsInTheTrailOnce` show it.

**Test.** `Users.SettingsThatOutlastACrashOfAllGatewaysAreInTheTrail`. Its first form passed without the fix too, in 8 seeds, since a line is usually committed a moment after its change. It now delays the line.

**Cost.** In a secured cluster each takes one more commit, or 2 s at a site that cannot reach the main log.
