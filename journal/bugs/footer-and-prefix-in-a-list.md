# A list takes a footer for a symbol, and refuses names with an exchange's prefix

**Open. No fix was tried,** for lack of time. Both came with [the fix for labels](labels-lost-symbols.md), which stays, since lists lost symbols in silence without it.

**Found by** models: the second by a tester.

| It shows | Cause, by reading | 0.6.0 |
|---|---|---|
| Under `Symbol,Weight,Note`, the footer `Portfolio Total,5,` becomes a symbol. | An empty last cell now counts, so the row is a full one. | The same. It was fixed in between. |
| With no headings, rows such as `Apple Inc. (XNAS:AAPL)`, `AAPL`, `190` are refused. | The pattern of a label matches a colon inside parentheses. | It read them. |

**Tests.** The expected failures in `python/tests/test_list_views.py`. The command line does the same.
