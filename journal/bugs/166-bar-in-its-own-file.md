# Bars with one file each count early

**Found by** a model that tried the list of suspects.

**How it showed.** Hourly bars in a file an hour counted at their start.

**Cause.** Their length came from gaps within one block.

**Fix.** The census also takes the gaps from block to block. Wide tables of one row are bars if those gaps are 15 minutes or more, as in one file.

**Test.** `Cuts.BarsCountWhenTheyEndHoweverFewEachFileHas`.

**Left.** A file with one daily bar that is not stamped at midnight counts on its date in UTC, since it could as well be an hourly one.
