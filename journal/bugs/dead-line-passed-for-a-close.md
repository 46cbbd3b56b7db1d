# A dead main line passed for a close

**Found by** a model that tested release 0.8.0.

**How it showed.** The stocks' line died at midday, and eight futures went on. They then fell by 8%, and no rule fired or was interrupted.

**Cause.** With so few instruments moving, each version counts as closed. The checker gave no alerts for those, which counted as a pass. Results went
on, so nobody asked whether that close was usual.

**Fix.** A closed stretch of over five steps in which some price has moved interrupts every rule with `market closed`. Rules on money, shares and
sensitivities are still checked in it. The log tells whether the market usually trades at that time. [A tester's finds](first-verdicts-hid-outages.md)
changed the details.

**Tests.** `test_a_market_in_which_only_a_future_goes_on_is_told_unless_it_usually_closes` in `tests/e2e/test_silent_rules.py`.

**Cost.** A market with a few instruments that trade all night has its first close told, as any other has. While it is closed, the sender reads seven
steps of up to six earlier days every half minute.
