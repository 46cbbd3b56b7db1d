# Release 0.6.0 as its users meet it

The tester was a language model that had written none of the code. No person tried it. It drove Chromium through
Selenium and looked at screenshots, and used the command line, Python and HTTP. The machine's 32 cores were shared, at a
load of 40 to 290, so only large differences in time mean anything.

## The upgrade from 0.5.0

Three machines were processes, with TLS, tokens and three views. The clients were all of 0.5.0: `gen` at 30,000 quotes a
second, a Python producer with a cursor, two twins, `watch` and `subscribe.py`. We followed the changelog, with no sites.

- All 17 nodes were ready 2.2 s after the stop began. Every producer went on, and the export had as many quotes as were sent.
- Of 106 answers about the past, 105 kept every field's value. The other was `/v1/symbols`, whose version had moved on.
- The new `replay` gave all 367 digests of the old one, and all 135 that the old `watch` saw before and after. No live version was skipped.
- The old `status`, `settings`, `screens`, `retire`, `publish.py`, `fetch_groups` and `fetch_events` worked. A new book had an exposure to an old group.
- The old `export quotes` fails, and calls the new quotes damaged. The changelog had said that it only leaves splits out, and now says this.

That was the second run. In the first, many compilers started just after the upgrade. The lead changed every second or two, and over 30 versions
were skipped. Its counts and digests agreed too. One twin was rightly refused there, since our script had given the two different times.

## Found and mended

Two users signed in at the real provider, and made, shared, found, took back and dropped views, books and rules.

| Found | Cure |
|---|---|
| `user:bob, team:risk` was stored as one share, which matched nobody. `books --shares` split a team's name at its commas. | A list is split only where another share begins, and the API refuses two in one string. |
| A book of 50,000 positions like `XOM US Equity` did not fit a body of 1 MiB. | A body may have 3 MiB. Sending it in parts would have shown half a book to the rules. |
| After a drop the screen stayed on the dead view, if the stream told of it before the answer did. | It goes by the name on show. |
| Enter in the finder opened `v770` for another user's `v77`. | The exact name wins, also beyond the 50 shown. |
| A change of leader left an error in the finder for good. | It asks again. |
| The screen could not take a book's shares back. | `nobody`, as on the command line |
| The book "Crédit" became `Cr-dit` on the screen, and `books load` refused it. | Accents are dropped. |
| A line break in a quoted cell stopped `books put`. A byte-order mark made a body "not JSON", and so did a symbol in Windows-1252. | The first two are read, and the last names the remedy. |
| `watch` kept the shell's limit on open files, at two for a view. | It raises the limit. |
| The refusal of a missing right named no remedy. | It names `tokens create`. |

We also wrote two books, a list and a file of JSON lines again in 237 ways in which people save files. No number was misread. Markup
in symbols stayed text on the screen, and a formula in CSV. Views, books and rules each gave 400 for unknown fields and parameters,
412 for an old `If-Match`, and the same revision for a repeat. Too many symbols, positions or bytes got 413 with the limit's name. We provoked no 429.

## Times

In milliseconds, over TLS, in a market of 10,000 instruments. Each is one run, or the median of 3 to 20. The command line's are before its cure below.

| | HTTP | Python | Command line | Screen |
|---|--:|--:|--:|--:|
| Create a view of 20 / 10,000 symbols | 316 / 25 | 70 / 78 | 209 / 120 | – / 490 |
| Put a book of 20 / 50,000 positions | 229 / 230 | 103 / 264 | 202 / 440 | – / 1,240 to read and 570 to send |
| One trade in those books | 18 / 42 | 21 / 58 | 114 / 241 | |
| Load 1,000 books of 500 | | 7,760 | 40,600 | |
| Exposure of 1,018 books | 42 | 56 | 84 | |
| List 4,095 views, or find and open one | 23 | 86 | 101 | 344 |
| First results of many views | | 8,800 for 4,095 | 8,600 for 1,000 | |

The worst gap was a new TLS connection for each request. Both clients now keep theirs. In alternate runs, a trade from Python went from 41, 26 and 26 ms
to 11, 7 and 5 ms. Loading 300 books from the command line went from 25 and 87 s to 11 and 9 s; the third pair ran out of time.

## Fresh Debian roots

Two roots came from `debootstrap --variant=minbase`, for commit `2ba76bcb`. Neither ran systemd, and Python's libraries were Debian's.
The first shared this machine's compiler cache. To hit it, the root needed the same `LANG` and the same revisions of five packages' headers, which we
copied. Its npm got the certificate of this machine's package cache.

`scripts/build`, `scripts/demo`, `scripts/test build` and `scripts/package` lacked no package. At a load of 290 the demo showed its groups 8 s late, and said so.
We ran the screen's unit tests and seven files of Python tests, not the whole suite. Those that need MinIO or pyarrow skip there.

**`scripts/test` could not pass on Debian 12.** Its Node is 18, and our machines have 20. So 88 of the screen's tests failed, on newer methods of arrays and on the
mock timers, and the identity provider did not start. The tests now supply those methods, and use version 8 of the provider.
Supplying what version 9 lacked got it to start, but not through a sign-in.

The second root got only the packages. `replay` gave the known 2,258 edges and the group of 20 for 9 February 2022. A cluster ran as the user `comove`, and 20 screens got all of
80 results. An earlier run of them, begun before the generator's first quote, had two of its four versions skipped. The C++ example of 0.5.0 built against the
new library and ran. Its Python examples ran from the wheel and from a git URL. With a *shallow* clone as that URL, git fetched from itself without end under pip, before any of our code ran.

## Open

- On a starved machine, a cluster without zones handed the lead over 20 times in under four minutes, each time to a gateway that seemed quicker.
- A change from the screen that meets a 503 at every publisher must be sent again by hand. The other clients wait.
- List views do not take aliases. They report them as unknown.
- A list file with only its row of headings is read as symbols, which are then reported as unknown.
- `watch` opens two connections for each view, where Python shares them.
- `test_results_name_a_partition_whose_broker_is_away_and_no_idle_one` failed once in the root, under load: for 60 s, no result named just that partition as missing.
  Run alone, it passed. [The cause](bugs/one-late-quote-delays-results.md) was found later.
