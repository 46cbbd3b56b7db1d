# The first form of the verdicts hid three outages, and told too much

**Found by** a model that tested [the verdicts](../every-version-has-a-verdict.md), before their release.

| How it showed | Cause | Fix |
|---|---|---|
| The main line died beside one that repeated its prices, and nobody was told. | A closed stretch in which nothing had moved was a lull for ever. | It is one for 70 s, which minute bars need. |
| The feed died while one rule lacked steps for its deviation, and the owner heard nothing more. | That was an outage, so its notice stood for all the owner's rules, for days. | `too few steps` is the rule's own fault. A lag is told beside an open notice too. |
| The main line died beside a thin one, whose moves add up to an open version every few steps. Losses in the closed ones raised nothing. | Only an unbroken stretch counted. And 0.8.0 had measured such a version by the window, which we took for a slip and removed. | Closed versions with moves count while they are over one in five. That measure is back. |
| A usual pre-market was told every morning. | The close was judged as one of quotes is, by its last step and the next opening. A night has neither. | `TradingHours` asks only whether the market usually trades at this time, and asks again every half minute. |
| An upgrade in a usual night told every rule `market closed`. | A sender of 0.8.0 does not know that reason. | It is raised only from format 8 on. |
| Each morning a book of a new name told `no deviation` with each loss. | It resumed between them. | It waits until the window has its steps. |
| With prices every other second, a rule never resumed after a close. | Each still version counted as the same close, and began the five results again. | A close ends with the first open version. |
| After a pause of 8 s in a usual night, the notice and a failing `status` lasted until the morning. | No closed version counted towards resuming, and a close joined the open notice unjudged. | Another interruption ends first. A close is always judged, and what was told can end while it lasts. |

**Tests.** In `tests/e2e/test_silent_rules.py`, but for the upgrade and the new name, which only the tester's scripts show. The last is the usual case of the market in which only a future goes on.

**A test that was wrong.** The test of a publisher that has just started failed once, with an alert by the window. Forty reruns passed. Its days were ten minutes long, and
that run's began within the ten steps that are remembered of each ten minutes. So they had 18 samples where 20 are needed, and the window was right. Its days are now longer.
