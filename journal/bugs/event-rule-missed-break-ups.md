# A rule on events missed break-ups

**Found by** a model that tested the core.

**How it showed.** A rule that was limited to a book told of 28 of 45 groups that broke up. One that was changed after its group was last firm told of
none. After a failover the alert had no members.

**Cause.** A rule knew a broken group's names only by 32 ids in its state, which a change clears. Members came from the checker's own memory.

**Fix.** The publisher reads the result at the event's `listed_at` from the log, and looks at the group's members. If it cannot, the rule is
interrupted with `skipped`. `replay`, which has no log, remembers the listings itself.

**Tests.** `ABreakUp.*` in `tests/unit/exposure/rule_checker_test.cpp`, and `test_a_break_up_is_told_by_a_rule_that_never_saw_its_group` in
`tests/e2e/test_silent_rules.py`.

**Cost.** One read of the log for each version with such an event, in views with a rule on events. Their rules wait for it, for 2 s at most.
