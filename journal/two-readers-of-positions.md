# Two readers of positions, and one set of cases

**The problem.** Each release has mended some layout in which the screen counted a short as a long, while the command refused the same file.

| Option | Why not |
|---|---|
| One reader, on the publisher | Positions that are dropped on the screen must not leave the browser. |
| The command's reader as WebAssembly | It refuses and names flags. The dialog needs each row's verdict and a question for each doubt, so most of it would be written anew. |
| More kinds of "news" that reopen a confirmed layout | That is what failed three times: a section that gains rows, a percentage that turns negative. |
| **The command's rule, applied to every file** | Chosen. |

The screen now has the command's test of sides, and no confirmation of another file overrides it. For units and multipliers both readers were turned round: what is
not known to be harmless is a question. `tests/browser/test_one_reading.py` gives both the same files.

**Cost.** A book with no short and a spare column, such as names, asks one question at each load. A file of quantities and prices with an unknown column of numbers needs two flags.
