# Daily bars of a single date counted a day off

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** With `--zone Asia/Tokyo`, each evening's file landed a day before where the history put it, with exit 0.

**Cause.** Bars were known as daily only by two dates, or by a written midnight.

**Fix.** At a step of a day, closes with one time a symbol are daily also on one date, wherever a zone, an offset or
`--next-day-from` dates them. So are any prices at the zone's midnight. A follower that took its first row so stops if later rows disagree.

**Test.** `test_daily_bars_have_the_same_date_alone_and_among_others`, and `test_a_follower_dates_daily_bars_as_a_file_does_or_stops`.

**Cost.** At that step, shorter bars with a zone need `--bar-seconds` if they are followed, or if a file's sample has only one time.

**Left.** With no `--zone`, one date cannot show that a week starts on Sunday evening. Only Sunday's file asks.

No rule can tell: `15:00Z` is both Tokyo's midnight and a close in Europe, and `20:00Z` both Dubai's midnight and New York's close. To ask would stop each evening's file of most markets. The test is in `tests/bugs/test_reading.py`.

**Later.** 0.6.0 replaced this with [one rule](../rows-date-themselves.md), and its tests moved to `tests/e2e`.
