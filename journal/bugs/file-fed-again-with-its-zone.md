# A file that was fed again with `--zone` was stored twice

**Found by** a model that tested the files of other programs. The report advises that flag. A morning in New York was then stored again four hours later, with exit 0.

**Cause.** The bookmark and the floor know only the times as they were read, and the new ones all lay after the floor.

**Fix.** The bookmark also says [how the first row got its time](../same-quotes.md#the-same-rows-at-other-times). `feed` refuses an input that the floor would reach, had the last one been read with the same flags.

**Tests.** `test_a_file_is_not_stored_again_hours_later` and the three after it, in `tests/e2e/test_overlapping_files.py`.

**Cost.** About 60 bytes in a bookmark. A line that goes from local times in UTC to local times in a western zone within hours, for the same symbols, is asked once.

**Found later,** by a second model. New York's file with `--zone` was refused after London's in UTC. Any change of zone now counts only if the input has the last one's first symbol, or else starts with the same row.
And a Spark file that 0.8.0 had fed with a needless `--zone` was stored again, now that its times are read rightly. A bookmark with no first row is tried at that offset too.
The tests are `test_one_line_may_carry_two_markets_in_turn` and the next. A bookmark of 0.8.0 still cannot show that an earlier file of a loop, or a wrong zone, is being corrected.

**Found again,** by a third model: the last file opened with a symbol that an earlier one lacked, so that one was stored again. Another `--date` always was.
The cursor now has eight symbols of the last input, and a fingerprint of each of the last 32: its rows up to the eighth move of a price, with their spacing and without the date of the flag.
A first row alone would not do for dates, since two days may open alike, and a snapshot with no move may be the same on both. The cost is up to 660 bytes in a bookmark, and 130 for a followed file, whose batches are small.
The tests are `test_nor_is_it_if_the_last_file_opens_with_a_new_symbol` and the two after it.

**Still open** for a bookmark of 0.8.0, which has none of this: `tests/bugs/test_zone_after_an_upgrade.py`. Refusing each western `--zone` after one would refuse every sound hourly loop once.

**Later finds, by a tester (a model).** The fingerprint kept a day that came from the file's name, so a `--date` that corrected the name stored the file again. It now never has the day.
And the venues of an opening snapshot counted as moves, so the day after a holiday was refused. Rows of one time no longer count. Both tests are in `tests/e2e/test_overlapping_files.py`.
