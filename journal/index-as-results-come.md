# Indexing results as they come

Session 3. [The index](searching-history.md) was made ahead only for the whole market's views, and only by a publisher that was running at the time. Anything else was read from the log at 4,000 versions a second, by one search at a time.
A month is 2.6 million versions, so no speed of reading would do: a second allows 400 µs for each of its 2,531 periods.

| Who indexes a list view | Verdict |
|---|---|
| The gateways, in the log | Not built. It is a stored format, and work for the busiest thread. |
| Every publisher | Not built. Each would hear every view. |
| The homes, with a follower of their own | Not built. The gateways would send those views twice. |
| **[Its two homes](homes-and-crowds.md), from the results that they hear anyway** | Kept. It costs a publisher 7 to 9 ms a second for 800 views. |

A result says which it follows, so a home knows when it has missed one. It does not read the log then: after a restart, that would be 400,000 results for each publisher, just when the gateways have least time.
It copies the other home's draft and periods. A search at any publisher asks the same question, for its own symbols only. What nobody has is read when first asked for, which is at most a period for each time that both homes or all gateways were down at once.

- **Files.** One for each period would be two million a month. Now 64 periods share one, and the index keeps to a fifth of the room that it could have.
- **Trust.** A publisher vouches for an answer by asking the log whether it still has its files' place. I first asked before every question, but that answer carries all symbols, and most answers are empty. It now asks afterwards, and only if it has something to send.
- **A wrong guess.** I thought that one copy after a start was enough. In the simulator, a replaced home still lost a period, as it started near that period's end. Now a result that does not fit has its view copied again, and a period that is complete but not yet saved is sent too. I did not find out which of these mended it.

| A fed day of 60 names (`bench/api/searching.py`), the first request; one run on busy cores | [Before](searching-history.md) | Now | A publisher with an empty folder |
|---|--:|--:|--:|
| Two symbols' spells | 14.7 s | 27 ms | 165 ms |
| The same in a list view | Not timed | 51 ms | 243 ms |
| The events | 13.6 s | 12 ms | 19 s |

The 19 s showed that events must be copied too. They are now, which a test checks and nothing timed. A list view's events are still read at the first request.
A month was not fed. From the files alone, with 1,000 names in groups, it takes 132 ms (`bench_spells`). A month from another publisher was not timed.
