# A split is a record in the log

**Problem.** Up to 0.5.0 only a file could be rescaled, and only before any of it was stored. A 4:1 split on a live line
was a return of -120%, and the name left its group for a window with nothing said. `feed` refused a split after stored prices.

**Rule.** A split is a symbol, a time and a ratio. A return or gap between two prices that lie on either side of that time
starts from the restated earlier price. Stored quotes stay as they traded. `replay` of a file uses the same code, so the two agree to the bit.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where is it stored? | In the log of the line, before the quotes that follow it. A site passes it up with the first price after it. `comove split` tells every log. | The main log alone, as the review proposed. An earlier attempt did that. A restore of the main log dropped the split, a site sent its prices again, and the correlation was wrong. Announcing it again when `feed` resumes cannot mend that: the site's prices are sealed within milliseconds of the restart. |
| How does it reach a leader? | A message of its own on a connection with no line | A field of `Batch`. It would pass through the outbox, twins' numbering and both clients, and `comove split` would need a line. |
| When does `feed` announce it? | Just before the first block that reaches its time | All at the start. A file that is then refused, or played again with another `--live-from`, would leave splits behind that never happen. |
| A person says 09:30, and `feed` finds the jump at 09:31 | Between two prices, a split that goes the same way as the one before it is the same split | Multiplying all applies it twice. Taking only the first was my first design, and turns a change of unit and its return within one step into a jump. |
| Two lines quote the symbol, and the thinner finds the jump a day later | A second split the same way within 30 days counts only if it makes the return smaller. See [the checks](checks-0.6.0.md#a-split-that-counted-twice). | Counting both, as at first, made a false jump upwards. |
| A wrong ratio | The command replaces it until a price after it is sealed. `feed` never replaces one. | Last one wins: a guess of `feed`'s would undo a person's ratio at a step of a day, where both have the same time. |
| How long is it kept? | For good, up to 2 MiB | Until it is applied. A second announcement could then not be told from a late one, and an export would lack it after retention. |
| How is it exported? | A row with the prices 0, and a column `split` that only a log with splits has | A second file needs a flag, and forgetting that flag gives a wrong answer. Comment lines break other programs' CSV readers. |

`read`, and so Python's `send_frame`, still scale the earlier prices, since their output has no place for a split.

**Cost.** A seal compares each mover's time with that of the newest split, and looks up only older prices. I did not measure it.

**Left.** A split that nobody announces has the prices of a crash. If lines of two logs quote one symbol and only the later one's `feed` finds the
split, it comes too late at the main log and is dropped there. Announce such a symbol's splits with the command.
