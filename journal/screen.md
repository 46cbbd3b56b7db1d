# The trader screen

Timings are from a 32-core AMD EPYC VM whose load was 40 to 130 from other jobs.

## The problem

A result arrives every second and nearly everything in it differs from the last. In 216 versions of
the demo an id entered or left the list 174 times, the lower ranks are within a few members of each
other, and the largest group swapped 92 members in and 38 out in a minute. Drawn faithfully, that
cannot be read. Most decisions here are about what may move.

| What moved | Choice | Its cost |
|---|---|---|
| Rows swapping ranks | A row passes another only when 10% larger, and never under the pointer | The order is not exact, so history uses exact rank |
| The symbols in a row | Those shown keep their places, and newcomers fill vacancies | Not alphabetical |
| The charted members | The smallest hashes of the names. The API had taken every n-th of the sorted list, where one newcomer shifts the choice | A searched symbol may not be charted |
| The heat map's order | Average-linkage clustering, kept until a fresh order is 10% shorter | Up to 10% worse than it could be |
| Notices | A strip of fixed height, and brief ones stay for 30 s | Several at once are cut short |

The first margin for rows was 15%, and a screenshot with 107 above 120 looked like a bug.

There is no framework, because one keyed `reconcile` of 30 lines was all that the page needed from
one. Any change redraws every panel, and each writes only what differs. With a group of 2,000 that
is 18 ms a result, so nothing finer was built. Only the member list draws just the rows in sight.

Who joined and left is the difference between two stored results, and not a tally kept by the page.
So it is the same on every screen, in history, and a second after loading.

## Positions: refuse rather than guess

`1.250` is a thousandfold different in two common conventions, and a share count taken for money is
wrong by the price. Both would give plausible bars. So the decimal mark is decided for the whole
file, a column headed Shares is refused without a price, a bad row refuses the file, and the panel
states how it read what it accepted. One guess remains: amounts that all have three digits after the
mark are thousands. Positions are not even put in session storage, and the charted sample does not
favour them, since asking for those members would tell the publisher what they are.

That was not enough, as the guesses about columns remained: see [positions.md](positions.md).

## Saying only what is known

The page used to keep what it had until something better arrived, and to fall back to the nearest
version when one was missing. Both avoid a blank, and both were wrong. With one publisher paused the
last group stayed for 10 s under a new selection, and under retention a link opened another time.

| Question | Choice | Its cost |
|---|---|---|
| What to show while reading | Nothing, at once, for a jump or another group. Stepping keeps the last version for 200 ms. | A blink on a slow link |
| A paused publisher | Ask the next one too after 500 ms, doubling. A shorter timeout would have failed honest queries of a second and more. | A slow query is run twice |
| A version with no result | A link or an event opens exactly it, or gives the cause. Only a typed time or a step moves to the nearest. | An old link is a dead end, one key from a result |
| No live feed | A mode of its own, with no time in the address, so that the stream takes over by itself | An hour is an arbitrary line between a delayed feed and history |
| A new cluster at the address | Every request names the cluster, and on a 409 all that was read is dropped as one object. A reload was simpler, but loses the positions. | |

The mode for no live feed first waited for `/v1/range` to name the newest version. A browser test
caught the gap: a screen that was open while a file was fed showed LATE until the next poll. It now
uses the stream's own result when it has one.

A browser is never told why a WebSocket was refused, so a changed token looked like a dead publisher.
The poll of the range, every 3 s, is what finds out.

After a restart the page said LIVE over prices that stood still. The producer was back and vouched for its time, so
versions were sealed, and a line is silent only after ten steps. The page could not work it out, as every figure
still changes while the window slides. So a result now counts its newest steps without a move.

The count of edges stood in from the version before, so as not to blink, and so outlived the correlators. It now gives
its own time. Searchers were blamed too, though they only lacked a graph to search.

Alerts have one piece of state. Members at a group's edge come and go every few seconds, so a cause
must be absent for 30 results before it alerts again. That figure was not tuned. A cause is of
one set of positions and one limit: without that, a dismissed 45% silenced a new file's 95%.

## Group detail: the worst gap in the API

Every screen asks for it every 3 s, and each request read 300 steps from a gateway and rebuilt the
window. A publisher now keeps its last four tapes, which share their returns, and reads only the
steps since. Each pair's correlation is also worked out once, not twice. Medians, on 1,450
instruments:

| | Before | After |
|---|---|---|
| Each new version | 32.9 ms | 5.1 ms |
| The same version | 27.0 ms | 2.9 ms |
| The same, 200 members | 85.2 ms | 26.6 ms |
| Stepping back, which a tape cannot do | 33.7 ms | 30.7 ms |

Following the steps on every publisher would make the first request fast too, but would put that
work on publishers that nobody asks. The slowest request left is the first for an hour of sizes or
events after a restart, at 1.1 to 1.5 s, most of it reading the log.

## TLS handshakes

50 screens were connected to one publisher, and 9,000 more dialled it at once from nine processes.

| Handshakes run | The 50 screens' results | Of the 9,000, in within about 21 s |
|---|---|---|
| On the loop | 50 of 800 | 0 |
| On two threads | 800 of 800, p99 211 ms | 0 |
| On two threads, started one after another, skipping callers who have hung up | 800 of 800, p99 179 and 201 ms | 4,170 and 5,553 |

The wrong guess was that threads alone would do. A queue of ready sockets is served breadth first, so
every handshake got its costly first step and none its cheap last one before the client gave up.

The threads still spent 21 s of processor time in that run. A profile put 75% of it in
`EC_POINT_mul`: this machine's OpenSSL configuration prefers P-384 (1,580 operations a second) to
X25519 (29,624). Naming the groups in our code should remove most of that, but would override the
host's policy, so it was not done or measured. Session resumption was not tried.

With 11 publishers and 10,000 screens in ten processes, the 50 got 800 of 800 and none late, against
635 of which 241 were late. The crowd did about equally badly both ways (4,951 and 4,355 in).

The load tool seemed to be the limit there, with a thousand P-384 handshakes begun at once on one
starved thread, so it now spreads them over half its warm-up. With 10 s for that, 9,875 of 10,000 got
in. Seven of the ten processes then had every result, at a p99 of 580 to 728 ms, and three were
still behind.

`bench_fan_out --tls --publishers 11 --screens 9000` puts both sides in one process, and cannot tell
the two designs apart on a busy machine. Of 90,000 results, handshakes on the loop gave all at a load
of 48 and 582 at 103. Handshakes on threads gave 228, 1,841 and 323 at loads of 65 to 88. The second
has not been run on a quiet machine, so a loss there is not ruled out.
