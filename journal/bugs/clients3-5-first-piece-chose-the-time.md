# An empty first piece changed where a table's times came from

**Found by** a model that tested the clients. The fix for [an index of dates](160-index-of-dates.md) caused it. It was never released.

**How it showed.** `feed_frames` stored a table again, with the times of another column.

**Cause.** The first piece alone decided whether the index held only dates.

**Fix.** All pieces decide, and the header is written last, into room that was left for it.

**Test.** `test_what_the_index_is_does_not_depend_on_the_first_piece`.
