# Knowing the same quotes in another form

`feed` promises to store no row twice. It knew a copy by its text, and an earlier run by the times that it had read. Testers, who were models, got round both with ordinary files:
[Parquet beside its CSV](bugs/parquet-beside-its-csv.md), and [the same file with `--zone`](bugs/file-fed-again-with-its-zone.md).

## Within one input

| Option | Outcome |
|---|---|
| Compare two files' quotes in step, as their lines are | Misses a copy that is sorted or partitioned, as our own `--out` and most jobs make them. |
| Drop equal quotes of different files after the sort | Loses real trades: with times in seconds, the pieces of one table have many that are alike. A quote has no room for its file, either. |
| Refuse two files with one name but for the extension | Misses other names. It is kept for a conversion that rounds times or joins venues. |
| **A digest of each file in any order, and a sample by hash** | Chosen. |

Equal digests prove a copy, and a second pass leaves it out. The sample keeps the quotes whose hashes are under a limit that halves at 131,072, so a quote is in it for all its files or for none.
It cannot prove that one file has nothing new, so it only stops the job. It does so if two files have the same samples equally often, and those are 90% of either's over their time.
Without the count, three pieces of 40 trades a second at two prices would pass for copies.

We first left bars out, since an equal bar changes no result. But a table of closes beside its partitioned copy was then stored twice, so in a folder an equal bar now counts once.

A short overlap within a large input escapes the sample. So does a symbol that several files repeat among other symbols.

## The same rows at other times

| Option | Outcome |
|---|---|
| Try the bookmark at every offset of a zone | Needs no new field. But a snapshot whose prices have not moved for 15 minutes looks the same. |
| A hash of the first bytes | Refuses a file that is fed a day at a time with `--where`. |
| **The first row as written, with the time that it got** | Chosen. It shows any flag that moves times, such as `--date-order`. |
| **Whether the times were local, and given a zone** | Chosen too. A loop that starts again comes to files that the bookmark is not of. |

Two different zones alone prove nothing, since one line may carry Tokyo and then London, and summer time moves a zone by an hour. So they must be further apart, and share a symbol.
Another `--date` shows by [a fingerprint of the first rows](bugs/file-fed-again-with-its-zone.md).

## Cost

`read --packed` of 6 million quotes, on a busy machine, in three alternating runs each. The times are the processor's in user mode, in seconds. Elapsed times differed less than they varied, but for the partitions, which took 13% longer.

| Input | 0.8.0 | Now |
|---|--:|--:|
| One CSV file | 0.92 to 0.97 | 0.94 to 0.97 |
| 20 CSV files | 0.90 to 1.00 | 1.09 to 1.14 |
| Parquet of pandas, with a column `time` | 3.10 to 3.12 | 3.13 to 3.23 |
| The same, with `ts` | 2.47 to 2.60 | 3.16 to 3.32 |
| The same, in 500 partitions | 7.08 to 7.40 | 8.61 to 8.78 |
| Parquet of comove | 2.41 to 2.61 | 2.40 to 2.52 |
| 100,000 rows with a recurring text of 20 KB | 4.4 to 4.9, in 3.3 GB | 0.08, in 62 MB |
| Five rows, either form | 0.01 to 0.02 | 0.01 to 0.02 |

395 variants of seven samples, each alone and in a partitioned folder, and 38 commands on earlier testers' cases gave the same quotes and exit codes as 0.8.0.
