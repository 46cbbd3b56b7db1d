# The screen described a past result by the view's present settings

**Found by** a model tester. 0.6.0 did the same.

**How it showed.** After a view was made market-neutral with a horizon of 10, the strip said so of its earlier, plain results too.

**Cause.** A result held its threshold and window, but not how its returns were taken.

**Fix.** A result records `horizon`, `market_neutral` and `robust`, and the API gives them with `emerging`. The strip goes by those.

**Rejected.** Calling every past result's settings "the present ones". That is true, but tells the reader nothing.

**Cost.** Three to nine bytes in a stored result, and a field or more on the stream. For a whole-market result of an earlier release, the strip states only the window and the threshold.

**Test.** `test_a_past_result_is_described_by_the_settings_that_it_had`.
