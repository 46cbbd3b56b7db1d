# A market in which nothing moves has no notice

**Found by** a model tester that checked a record of clients' requests.

**How it showed.** In trading time, a source that repeated its last prices was served as live.

**Cause.** The notice went by `after_hours`, which needs a few movers. The tape also passes over a step with none.

**Fix.** The notice goes by what the tape did: the window's newest place is not its version. Results also say for how many steps nothing has moved, for the screen outside trading time.

**Test.** `Notice.SaysThatAMarketInWhichNothingMovesIsClosed`.
