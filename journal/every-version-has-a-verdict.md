# Every version has a verdict

**The problem.** The manual says that silence means that all is well. Models that tested 0.8.0 found nine ways in which a rule was not checked and
nobody was told. The release before had the same kind. Each path that gave up had to remember to speak: a function returned an empty list
of alerts, a deviation of 0 or an empty text, and each of those also meant "passed".

## The choice

| Piece | What it replaces |
|---|---|
| `Verdict` is checked, or not checked for a `Reason`. It has no default. | Empty lists and texts |
| A `Reason` states its kind (a possible close, an outage, a fault, a loss) and its extent (the rule, a shard, one book). | Four lists of words in two files |
| `Evaluation::account_for` alone turns a verdict into states and notices. | `interrupt`, `stop`, `tell_of_part` and their callers |
| `Progress` reads each shard's lease. One that lacks a result for a step and 10 s lags, and the sender tells its owners. | Trust in beats |
| A shard has one slice in turn, and so has each of its views. | Staying with a shard until it had caught up |
| An owner who causes over half of a late shard's work goes to a second lane, with its own version in the lease. | |

`Progress` is the net under the rest. It needs no word from the holder, so it also catches a full catalog, endless conflicts and whatever we have not thought of.
For that, a shard with nothing to do now records its progress too.

## Options that lost

| Option | Against |
|---|---|
| A state for each book of a rule on every book, for every reason | Each close would write up to 500,000 states twice. Only reasons of one book are stored. Those of a shard are told again at each version, which keeps the outage open. |
| The holder reports its own lag | One that cannot record cannot report. |
| A cursor for each owner | Owners share the pass over a book's positions, and a checker's start. Two lanes cost at most twice. |
| Choosing costly owners by their cost alone | A crash makes every large owner costly, and a move starts the lanes cold just then. So only a shard that is late moves one. |
| A limit of 10 s without the step | A list's result may come most of a long step after the market's. |
| An interruption at every closed version | A thin market is closed whenever nothing moves for a second. It takes five steps, and some price that has moved. |
| An interruption for every book without a deviation | Empty and unmatched books would fail `status` for ever. A book that has lost nothing passes whatever its deviation. |

## Wrong turns

- At first only rules on groups and deviations were told of a closed market. A rule on money then passed against prices whose line was dead.
- At first both lanes had one version in the lease. On real processes the modest owner's alerts came in time, and she was still told `behind` for as long as the other lagged.
- The books of a rule on every book at first left a stale view to the rule itself. But the silence may be one publisher's alone, so they now hold their shard back until the rule has told.
- In a rolling upgrade, owners were told `behind` for the idle shards of a 0.8.0 publisher. A lease without `others_through` is now not judged.
- The first test of a lag dropped the holder's messages. That stalls the link, so its beats stopped too, and each successor met the same end. It now makes the changes conflict.
- A test of the simulator asserted the first bug: that an owner hears nothing of versions that are skipped after a usual close.

## Cost

Two publishers, on a 32-core machine with a load of 70 to 150 from other work. The builds ran in turn, three times each. Half of the rules are on `share`
and half on `pnl`, all on every book. The time is from a version's close to its alert's id, as the median of each run.

| Books and rules | Release | Both publishers' CPU, ms a second | To an alert, ms |
|---|---|---|---|
| 8 and 1 | 0.8.0 | 60, 64, 55 | 89, 100, 51 |
| | This | 66, 54, 63 | 69, 81, 51 |
| 5,000 and 8 | 0.8.0 | 201, 231, 227 | 156, 391, 154 |
| | This | 209, 247, 231 | 98, 196, 242 |

So checking takes about 4% more, and the load hides any change in the delay.

All 32 leases are now written with each version, where only those with rules were: about 2 KB.

## Not done

- Owners in the second lane can hold each other up. They are told.
- A small line that dies while the market stays open interrupts nothing. Results name it under `missing_lines`.
