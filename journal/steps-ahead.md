# A step goes to the judges before its commit

Session 2.

## The problem

A version needed two commits in a row: its seal, and then its result. On 15 machines the first took 22 ms in the median, and the judges did nothing meanwhile.
A trial had sent the step ahead, and cut a p99 of 34 to 20 with slow syncs. It did not handle a seal that is lost, when the leader goes and another seals that version differently.

## The rule

- The leader sends a live step ahead only if the step before it is committed, and only from format 7, when every gateway that may come to lead knows the next rule.
- A result names its seal, and is logged only behind it. Lists had that check. A whole-market proposal has it while it is marked `is_ahead`.
- A judge holds one step ahead at most, with unchanged settings. If the committed step is another, it takes the first back.
- The rear of a whole-market view waits for the commit. A lost step can have the same window as the true one, and so be given its graph.

Nothing that is stored has changed, so replay has not.

## Options

Only the bold ones were built, so the others' costs are estimates.

| Question | Option | |
|---|---|---|
| What keeps a lost step's results out | The judge holds them until it sees the commit | Needs nothing of the leader. But where choosing is quicker than a commit, the two commits are in a row again. |
| | **The leader checks the seal** | |
| | It checks every proposal, marked or not | The ledger knows 32 seals. A sound draft that had waited for longer would be refused, and block those behind it. |
| What names a seal | Its time | Two leaders' timers aim at the same instant of the same clock. |
| | A new id | It would have to pass through every window and packed result. |
| | **Its time, whose last ten bits are the term's** | The stamp is up to a microsecond late. |
| How a judge goes back | It reads the window from the log again | All judges at once, 30 MB each at 40,000, in a failover. Versions that pass meanwhile are skipped. |
| | Each tape can undo a step | So must every list's sums, the drafter and the chooser, whose code was being rewritten. |
| | **A second tape of the committed steps, which opens no view** | It takes each step 400 ms late. It holds a second copy of the returns: about 65 MB at 40,000, twice in a judge that has lists too. |
| When the step leaves | As it is sealed | The seal may still wait for quotes to be packed, so a crash or pause could lose it. |
| | **After the log's turn that ships it** | It leaves a little later, and a seal is then seldom lost unless the network loses it. |

After a loss every view starts from cold, as when a judge is lost. That cost was not timed at the firm's size.

## Evidence

`LostSeals` strips the entries from a leader's messages from 300 ms before a close, lets it seal, and then cuts it off, kills it, pauses it or cuts its power. The producer may die with it, so that the
returns differ. Judges are slow by up to 60 ms a job, and may hear of no commit for 1.5 s more. Seeds 0 to 91, with four such faults each, broke no promise and skipped no version in any view.
Clearing `is_ahead` on the way, or giving a list's result the true seal's time, makes the audits fail.

Two older tests tamper with a judge's steps. They now do that to steps that come ahead too.

One run of each, on 16 cores of a machine whose other cores compiled, with logs in memory. Median milliseconds from the close:

| | Step at the judges | Less the time of `sealed` |
|---|--:|--:|
| `desk`, before and after | 1.5, 0.9 | 0.9, 0.4 |
| `stress` in a crash | 4.7, 3.1 | 2.0, 0.8 |

The later build also had [mimalloc](allocator.md). A commit takes only a millisecond there, so this is the least that the change gains. In the simulator, with 30 ms between gateways and back, every result is logged before its seal can be committed.
