# A list view raised `formed` for a group that had never been absent

**Found by** a tester (a model). Half of a group's names were halted for 100 steps. 32 such halts gave 18 events in a list view, and none in the market's view of the same names.

**Cause.** The returning names are first listed under a new id, and the rejoined group may keep it. Its course was looked up by that id alone.

**Fix.** Every earlier group that counts as the same is looked at, and the group is no newer than the oldest of them. The tester's script now gives no event.

**Cost.** A group that may still form is compared with each earlier one. **Test.** `Spells.NewNamesThatJoinAnOldGroupHaveNotFormedThoughItTakesTheirId`.
