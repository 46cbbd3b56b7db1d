# From hearing a result to the screens

Session 2. At 4,000 views a publisher's own thread took 85 ms a close. It waited for a crew that encoded each batch, then copied a pointer for every watched view
into a bulletin, and each screen thread then looked at all its rows. With a bulletin for each batch, that work grew with the square of the views.

All figures are from `bench/end_to_end/delivery.py`, on 16 cores of one virtual machine whose other cores were compiling. Each is of 9 to 20 windows.

## Who encodes

| Option | Verdict |
|---|---|
| Lanes that encode, each for a share of the views | Not built. It adds a hand-over, and cannot know which views have first connections waiting. |
| A bulletin that is a tree, whose copies share most of it | Not built. Each result still costs dozens of counts on cold lines. |
| Each view's screens on one thread | Not built. A popular view would have one thread, and a connection may have many views. |
| **The publisher queues the packed result, and the first reader encodes it** | Kept. Results are encoded in the order in which screens are served, and a topic is changed in place unless a reader holds it. |

A ring of changed slots tells the screen threads where to look. Fields are written straight to text, and numbers of up to four decimals as integers.

| Processor ms a close: 1,000 views, 5,000 TLS links, two publishers | Own thread | Crew | Screen threads | All three |
|---|--:|--:|--:|--:|
| Before, two rounds | 91, 98 | 97, 109 | 306, 317 | 494, 525 |
| After, in turn with those | 50, 57 | | 338, 354 | 388, 411 |
| After, with huge pages for the C library's heap (not kept) | 49 | | 314 | 363 |

The changes were not timed apart, and both programs lack mimalloc. **These runs show no gain in latency.** From decision to screen the p99 was 116 and 133 before, and 127 twice after. The medians were 55 and 29
before, and 60 and 65 after, and 34 in a later run. That time includes the commit, on gateways that shared six cores with the judges. In a trace of the new program, the median result was heard at 71.8 ms and written at 75.5,
and the last at 173.8 and 179.5. The old program was not traced here. On 15 machines, hearing to writing took 8 ms in the median before and 6 after, on different hosts.

**My first version saved nothing.** It looked at every row's topic ten times a second, and at every watch. A cold line costs about half a microsecond here, and `is_flowing` alone was 6% of the publisher.
A row now remembers until when its results are current, and the look at all watches waits for a lull, once a second.

**The roofline.** A plain cold write took 13 µs, and one with TLS 22 ([earlier figures](screen-threads.md), on a quiet machine). A link now costs 70 µs a second with its share of encoding, probes and the check that its socket has drained.
The kernel has 45% of that, OpenSSL 12%, and our code the rest, spread over first touches. The largest single piece is the copying of names in `unpack`, at 4%. The crowd costs as much for each link, and was left as it is:
on 15 machines it added 3 and 8 ms to the median. The request thread, which checks rules and renews leases, was left too.

## Moving screens

| Who decides | Verdict |
|---|---|
| Each screen compares its two links | Not built. It has one sample a second, which its own drawing distorts. It cannot see that both its publishers are crowded and a third is empty, and it needs writing three times. |
| Loads in the catalog | Not built. It would write to the log all day. |
| **Publishers compare themselves, and advise** | Kept. They tell each other how long results take to reach them, how much they stand still, and their connections. [The rules](../spec/api.md#moves) are in one place. |

So a publisher is not judged by what screens see: loss or delay between it and its screens alone moves nobody, and only the second link hides it.
A client asks for advice in the text of its probe, which publishers of 0.7.0 take as any other.

My first rule called a publisher crowded at 1.25 times its share. The simulator showed that 200, 200 and 0 then stay so, as would one empty publisher among five. It now compares with the emptiest.

| 1,500 screens, 100 views, four publishers; one run each, from the start of the trouble | p50 / p99, ms | Moves | Links at the end |
|---|--:|--:|---|
| Calm | 26 / 56 | 0 | 750 each |
| One is stopped for 2 to 20 ms at a time, a quarter of the time | 23 / 49 | 750 | 0, 1,009, 1,005, 986 |
| One is stopped for 2 s in every 5 | 26 / 61 | 808 | 0, 1,042, 1,036, 922 |
| Two start after the screens have connected | 22 / 46 | 1,403 | 805, 792, 690, 713 |

No version was skipped. The old program was not run so, and the second link may account for most of the even p99. Under the long stops 1,367 links were also dropped, and some went back to the same publisher by their own rotation.

## Crowds

Handshakes ran on the four screen threads. They now have a thread for each core, at a third of the usual share, and hand the session over.
A list view's past is read only as far back as a screen needs, where it was always 64 results.

| `recovery.py reconnect`, 10,000 screens; one run each, under unequal loads | Slowest link back | p99 of connected screens |
|---|--:|--:|
| Handshakes on the screen threads | Over 16.5 s | 445 ms |
| On their own | 12.9 s | 66 ms |

**The goal is missed.** This host's OpenSSL configuration prefers P-384, which we leave to the operator. Its four operations for each of 20,000 links, on both sides, take these 16 cores 4.1 s.
The 12.9 s include the publishers' restart and the clients' pauses, and I did not find out how much those are. In the first run two thirds of all cores were in libcrypto, more of it in the crowd than in the publishers.
20,000 screens were not played.
