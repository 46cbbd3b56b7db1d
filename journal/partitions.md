# A partition is a column

Jobs write a table as folders `KEY=VALUE`, and leave those columns out of the files. We read a few such keys, for Parquet alone, [and misread the rest](bugs/paths-misread.md).

| Option | Outcome |
|---|---|
| Append the cells to each row's text, as for Parquet | CSV would be parsed twice, and a last row's end, comments and repeated headings would change. |
| Make every key a column | `day=10` would be the date, a wide table would gain symbols, and any folder far above would change a schema's headings. No one file shows that a key splits a series, either. |
| A case each for the symbol, the venue, the date and `--where` | Four rules in place of one. |
| **Complete each row in the parser, with the keys that are read** | Chosen. The other keys are compared across files. |

That comparison goes by time alone: two folders that have one symbol's ticks for the same time stop the job. Within one file the prices decide, by whether the series are steadier apart.
Across files that would need the rows of both at once. So `side=buy` and `side=sell` need `--ignore-column`, which the same table in one file does not.

Keys of time are exempt, since a straggler may lie in the next day's folder. We first knew them by their parts, and so took `contract_month` and `update_type` for times. They are now a short list.
We also first passed over a key that the files repeat as a column, but Polars writes all its partitions so.

The readers were to shrink, and grew by about 1,200 lines: these rules, the [comparison of quotes](same-quotes.md) and the outputs were all missing, and replaced little.

## Left as it is

A jump across a night of minute bars is still only named. It makes no return, and [a real week](unclear-bars.md#how-large-a-jump) has true ones. It does count as a gain, as does any split that nobody states.
