# Homes for list views, and crowds that call at once

Session 3. Figures are from `bench/end_to_end/crowds.py`, on 16 cores of one virtual machine that ran every node and the screens too, while its other cores compiled. Each is one run.
"Before" is the program at the session's start, so it also lacks the others' changes.

## Every publisher heard most views

A screen chose its publishers by chance, so with five screens to a view, each of five publishers heard 80% of the views. More publishers then take no views off any.

| Who gathers a view's screens | Verdict |
|---|---|
| The publisher sends each new screen home | Not built. It doubles the handshakes, and a healthy cluster would always be moving screens. |
| Places in the catalog | Not built. A screen would have to ask before it connects. |
| **Each client ranks the publishers by a hash of the view's name** | Kept. The first two are its homes. If one fails, its views spread over all others, where they all went to the next in the file. |

The hash takes the name without its owner, since a screen may give either form. The page keeps its first link to the publisher that served it, which is the only one that it is known to reach. So pages gather only by half.
Hashing balances views and not screens. A crowded publisher therefore sheds the screens that cost no further hearing first: strays, and those of much watched views.

| | Before: 2,000 views, 10,000 screens, 5 publishers | After: the same | After: 4,000, 20,000 and 10 |
|---|--:|--:|--:|
| Views that a publisher hears | 1,573-1,615 | 768-830 | 768-867 |
| KB that a publisher receives for a close | 1,675 | 966, and 515 once results came as edits | 554 |
| Its own thread, ms a second | 30 | 30 | 37 |
| Its four screen threads | 239 | 242 | 260 |
| Its request thread | 65 | 62 | 80 |
| Cores for 1,000 screens | 0.17 | 0.17 | 0.19 |
| MB for 1,000 screens, above an idle publisher | 192 | 107 | 130 |

So twice the publishers serve twice the load at about the same cost each. The last column's machine was overloaded, and some links were still being made. The first column's windows were not yet full, which understates its bytes.
On 15 machines, seven publishers heard 8,048 results for 4,000 views.

**I expected less processor time, and there is none.** The time goes with links: 60 µs a second in the screen threads, against 22 for a bare write. Another 16 go to the request thread, which checks each stream's rights five times a second.
That check could be skipped while no catalog has changed. It was left, since it guards privacy and costs 0.03 core for 1,000 screens.

## Handshakes

**The floor was wrong.** It had been worked out from one core. With all 16 busy, 20,000 handshakes take 8 to 10 s, and not 4. The benchmark now measures it in each run.

| Tried | Outcome |
|---|---|
| Session tickets | Dropped. In memory, a full handshake took 2.5 + 2.2 ms, and a resumed one 2.5 + 2.5, as it still exchanges keys. |
| Another curve | Not done. An operation takes 940 µs with P-384, which this host's OpenSSL is set to prefer, and 35 with X25519. That setting is the operator's. |
| A byte for callers that must wait | Kept. A client could not tell a queue from a paused publisher, and gave up its place after 3 s. Every TLS answer starts with the same byte, so that goes ahead. Not timed by itself. |
| One link first | Kept. Among 5,000 screens of a small market, the median had a link after 3.2 s and both after 5.3. The last had one only at 5.8 of 6.4, which I did not explain. |
| Going home once a publisher listens again | Kept. Otherwise screens stay wherever their round had got to. |
| No moves while a crowd arrives | Kept. With 10,000 screens there were 1,369 and 2,035 moves without it, and 491 and 0 with it. |

| 20,000 screens on 100 views, five publishers | Before | After |
|---|--:|--:|
| The floor for 40,000 links, s | 20.3 | 21.4 |
| All publishers restart: every screen has a link | Not recorded | 21.5 |
| Every screen has both | 38.3 | 34.6 |
| The first call: every screen has both | 29.5 | 33.9 |
| Links of a publisher after the restart | 7,437-9,319 | 7,091-8,776 |
| Moves | 5,304 | 1,744 |
| p99 of screens that watch meanwhile; in the calm afterwards, ms | 52; 116 | 133; 110 |
| Versions skipped | 0 | 2 |

Every screen is back within the floor, but **both links take 1.6 times the floor, and the goal was 1.5.** The first call got slower. Screens are served from earlier on, which takes cores from the handshakes and probably explains that and the bystanders' p99.

With 2,000 views and 10,000 screens, the steady load takes a third of these cores. Both links then took 15.5 and 18.7 s, and in two more runs that ended too early over 17, at a floor of 9.2 to 9.9, and 16.4 before, at 8.2. With 4,000 views and 20,000 screens it took 45 s,
and **61,025 versions were skipped**, with notice. We think that the views' pasts, of which a publisher reads four at a time, did not come within 5 s. That also showed at 10,000 screens, in the old program and in one of the four runs. A crowd was not played on separate machines.

## Callers at a node's port

The 1,025th caller that had not said Hello pushed out the oldest, which could be a node. A caller that waits has no TLS state yet, so the bound is now 8,192, and the listener looks 4,096 callers ahead for nodes. A call for `status` is greeted as a node's is.
With 3,000 readers at a gateway that had a twentieth of a core, `status` found it silent before, and does not now. My first test passed on the old program too, because a link that is being closed still finishes its handshake.

## A single link

It left a publisher after 3 s of silence. A shorter limit would make all such screens hop whenever the whole cluster is late. So it now tries a second link once, when a result is 250 ms overdue, and keeps whichever brings that.
With the publisher paused, the worst result took 2,192 to 2,204 ms in three runs before, and 416 to 425 after. Only the C++ client can be given a single link.

## Calmer moves

A publisher was slow after 3 s at 4% of time stalled, which shared hosts reach all the time. A minute later it was sent screens again, so each episode made several publishers move screens.
It now takes 15% in both halves of 10 s, for 8 s on end, and the wait doubles each time. In the simulator, bursts of up to 8 s at 25% move nothing, and a publisher that stays so is empty within 20 s.
The moves on real noisy hosts were not counted again.
