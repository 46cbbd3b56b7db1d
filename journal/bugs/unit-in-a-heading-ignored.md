# A book in pence or millions, or with a multiplier, was misread

**Found by** a tester (a model) of release 0.8.0. `Price (GBp)`, `Value (USDm)` and `Point Value` made positions 50 to a million times off.

**Cause.** Only listed units and multipliers were refused.

**Fix.** [What is not known to be harmless](../two-readers-of-positions.md) is refused, and asked about on the screen.

**Cost.** Reading 10 rows took 23 and 28 ms against 24, and 100,000 rows 858 and 887 against 827. **Test.** `tests/browser/test_one_reading.py`.

**More cases,** found by a tester (a model): a unit in a footnote or as the currency `kEUR`, in both readers, and `USD mln`, GBX beside a base currency and a constant `Ccy Rate` on the screen. Each is now refused or asked about, and is in `tests/browser/test_one_reading.py`.

That fix read footnotes as it reads titles, and another tester found it refusing "4:05 p.m." and "$500,000", while it missed a remark under the headings. Every remark is now searched, for a unit's word with no number before it.

A third tester found that this let "in 1,000 USD", "x1000", "£m" and "GBp" through, and a negative row `INTEREST` vouch for signs. Those words are now listed too. It remains a list, so others will get through.

That tester also found sound files refused, which now pass: a lone short in `RDSa.L` or `BRKb`, "Weight vs Benchmark", "Allocation Drift", "up to one million dollars" and a telephone number. A lone short in the stock `LOAN` still needs a flag, since a loan is spelt the same.

For a while only the command's reading of `RDSa.L` and `BRKb` was tested, as a model tester noticed. The screen's totals leave out what the market lacks, so the shared test could not hold them. They now have a market of their own, and the screen agrees with the command.

**A later find, by a tester (a model).** "Dates are in MM/DD/YYYY" was taken for millions, and the file refused. Both readers now pass over that. The case is in `tests/browser/test_one_reading.py`.
