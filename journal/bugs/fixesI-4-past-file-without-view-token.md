# Without the view token, a past file of new symbols is refused

**Found by** a model that tested fixes. The guard against [files in the line's past](clients3-9-files-and-their-folder.md) causes it. It is fixed for lines of few symbols.

**How it shows.** `feed` sends nothing and names `--from-start`. With the view token it stores the file, and fails for its late quotes.

**Cause.** Only the cluster's last prices tell whether the line has carried those symbols, and the feed token cannot read them.

**Fix.** The cursor holds a Bloom filter of the symbols of the line's files, in 512 bits. It stands in for the last prices, and is dropped once anything else has taken the line further. A first draft asked it also with the view token, and so would have stored a pipe's symbols twice.

**Left.** By its arithmetic, at 30 symbols the filter takes 1 new symbol in 500 for a carried one, and at about 90 it is dropped. One such mistake refuses a file, so 4,000 new symbols beside 4,000 old would take about 13 KB, and a cursor has 4.
To send the file unchecked would let such a producer store a folder's files twice, which cannot be undone. The refusal loses nothing.

**Tests.** `test_the_feed_token_is_enough_to_tell_new_symbols_from_carried_ones`, and for what is left `tests/bugs/test_feed_token.py`.
