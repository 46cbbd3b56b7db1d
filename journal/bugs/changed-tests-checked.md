# The tests that the fixes changed, checked by someone else

**Checked by.** A model that wrote none of them.

**Method.** It read each change, and ran the earlier expected-to-fail tests and the earlier positions tests against the fixed code.

**Result.** No test was bent to pass.

- Of the earlier tests of fixed bugs, all pass unchanged but two. A8's expects `feed` to finish while its old site is frozen, and `feed` now waits; nothing is
  stored twice. That of the long stall does not know `overdue_lines`. Three positions cases now meet a new question. Each replacement checks the same outcome.
- Two replacements had lost a case, which is back: the advice for a holiday at the default `max_gap`, and lots with no dates.
- Two are weaker than in 0.4.0 because they must be: early groups with the correlators near ([T22](T22-graph-before-step.md)), and two ways for twins to differ
  ([75](075-twin-of-another-day.md)). The contract for twins overrules the second.
- Where the manual contradicted itself, each sentence took the side of one that 0.4.0 had already. One is new in its words: a producer that stamps its own quotes needs the right time.

**Tightened.** An expected failure that depends on timing hid errors in its set-up. Tests of A8, of retiring a site, of cleared positions, of abandoned
lookups and of [151](151-site-gap-after-restore.md) did not look at all of their effect.

**The checkers.** Both now judge `overdue_lines` and `not_kept`, and the simulator's knows that late quotes linger in trading time. The new rule found by itself that a site's line was never
overdue. A first rule for the simulator, that no quote from after the close may be stored, was too strict: a leap is stored and not yet believed.

**Races.** One test started a judge while versions were still being sealed, two asked for a leader that an election can take away, and one began before its lines had opened. All were found by reading.
