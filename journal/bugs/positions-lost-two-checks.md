# Release 0.6.0 dropped two checks of positions

**Found by** a model that [reviewed the changed tests](../changed-tests-0.6.0.md). Both had gone with the rules that guessed a file's meaning.

| How it showed | Now |
|---|---|
| Shorts beside the longs, under other headings, counted under the longs' symbols. | The choice is refused if another column names the shorts. |
| A file that was cut off gave the sum of the rows that it had. | The dialog waits if no stretch of rows adds up to a row that is labelled as a total. |

Neither guesses: they refuse or ask. **Cost.** One more question for a file whose total covers rows that it does not list. **Tests.** In `web/test/positions.test.js`: the cases with `footing`, and "shorts with their own column of names".
