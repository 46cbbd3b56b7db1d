**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# A crash, at the speed of the close

This follows [a crash's first group](vast-groups.md). Times are at `stress` with `--tails 6`, on a host whose cores ran at half to all of their speed under other load.

## The problem

In release 0.4.0 a crash entered in 231 ms on one machine: the sweep 107, the search 24, maximality 24, figures and names 35. On machines of 8 cores it took 622, and the versions after it 185,
of which the judge spent 280 ms of processor time after the close. The sweep is 230 million pairs of 300 places: 170 ms of one core in bytes, or 21 of eight.

## The judge sweeps, or the correlators keep a list?

Before a crash nobody knows that it is coming. But it cannot change a pair's correlation beside the market, and only a pair in which that is far below 0 can miss its edge near the top of the ranking.
With a standing list of those pairs the sweep needs next to no product. `experiments/crash_list` builds both, in one run:

| | As the crash enters | Group | In every second, crash or none |
|---|--:|--:|---|
| **The judge sweeps in bytes** | 306 ms of processor time | 18,830 | Nothing |
| The 9.6 million pairs under -0.14 | 18 to 23 ms on one thread | 18,828 | 0.6 of a core among the correlators, and 3 MB to each judge |

The list's upkeep was timed as a market-neutral view with a threshold of 0.14, which has about as many pairs. That favours it: the list also needs each pair's value, sorted, which took 5 s from nothing,
and each stripe is computed twice. Angles alone prove 2% of the pairs, and a bound of -0.3 on the rest would prove 88%.

The list is 15 times cheaper in the one version that needs it, and saves some 30 to 60 ms on eight cores. It would cost over a core for ever, for each view, and would make groups depend on the correlators again.
**We kept the judge.**

## The sweep

It uses the [kernel of all pairs](all-pairs.md), with the group's mean series taken out before rounding. A sum stops at the first eighth of the window after which the rest cannot matter.
Three quarters of the kernel's samples are in its multiplications. A sweep took 130 ms on a core that had its sibling to itself, and 250 to 300 on one that had not.

| Tried | Outcome |
|---|---|
| More search among the contested slots: 16 times the work | Within 5 members, either way. |
| A walk of exchanges on the list of missing edges, in place of four searches on a bit matrix | The same sizes to within 4, in far less code. It can also give ties to the last members. **Kept.** |
| Ending where half a batch misses over 8, 24 or 64 edges | 18,826, 18,830 and 18,830, from 20,400, 21,400 and 21,900 slots. We had blamed the search for being 3 to 7 behind 0.4.0, and it was this. **24 is kept.** |
| The same for the nine lower ranks, ending at 4, 8 or 16 | Second groups of 777, 799 and 813. |
| Giving those nine to rings, after the close | 75 ms on one thread, for 804, 404, 294, 219, 186 and 162. Taken as swept they are 813, 424, 295, 234, 188 and 170, and 0.4.0 had 805, 415, 290, 218, 185 and 156. **Taken as swept.** |

## The versions between

Sweeping at every close costs 140 to 240 ms. So a sweep with a margin of 0.03 is made before the close, and keeps the exact sums of products of its million or so weak pairs. The steps since give each slot a bound on its
drift, from a few numbers and without its series. A weak pair that may have crossed gets those steps added. A slot that has drifted by half the margin is compared with all the others again.

- Keeping every sum up to date at each step wrote all 20 MB. Storing each pair's height over the threshold lets most be passed over, and leaves the list as it is.
- With fat tails 1% of the slots have drifted after two steps. A list lasts about three, so preparing costs a tenth of a core. A margin of 0.04 lasted four, and made the close slower.
- On real machines the version after the entry took 490 ms. We think that no preparation finished while the graph's half billion flips were applied. So the sweep is now prepared before the rings, and one that has to be made after the close is kept for the next.

What is left after the close, on eight threads: rounding the market 4 ms, weak pairs 2, drifted slots 2 to 5, the clique 3.5, maximality 3, and the nine lower ranks 9 on one thread.
That is not yet "almost nothing". Witnesses for the outsiders, and drifted slots compared in the bytes of the step before, would remove the rounding and maximality.

## Leaving

We first treated it as an entry, after the close: 515 ms, nearly all in rings around useless leads. But the step that leaves is known a second early, and is not among the known places.
If a large group is no longer dense in those, the search of a lost judge runs before the close. That leaves 10 ms. One sample of 512 missed a planted group of 362, as one in a hundred will, so it takes two.

## Where it ended

| The choice, ms | Enters | The next | Between | Leaves |
|---|--:|--:|--:|--:|
| One thread | 321 | 77 | 35 to 72 | 9 |
| Eight | 101 | 44 | 20 to 30 | 11 |

Over 19 versions of two seeds the first group was between 4 smaller and 8 larger than 0.4.0's, and the ten together were nearly always larger. `build/arena_crash --tails 6 --threads 8` times it,
and `build/arena_choice --profile stress --crash --skip 16` checks each group in the whole graph.

## The whole path, traced

On five machines of 8 cores a crash still entered in 338 ms, the versions between took 60, and whole results up to 2 s. The job's crash came 2 s after its backfill, so it now comes at 33 s (`gen --crash-at`).
We stamped every stage, and sampled all processes by the same clock, on one machine of 15 cores whose siblings were busy with builds.

| The first judge, ms | As it enters | Between |
|---|--:|--:|
| Rounding the market | 15 to 23, nearly all of it the kernel clearing new pages | 4 to 6 |
| The large group | 70 to 80 | 10 to 17 |
| Nine lower sweeps, each too small to share out | 30 to 42 | |
| The lower ranks | 40 to 50 | 11 if prepared, and up to 93 if not |
| The draft | 6 | 4 to 8 |
| Encoding, and the leader's parsing (160 KB) | 4 | 4 to 7 |
| A publisher, from parsed to issued | 2 | 2 to 4 |

| Tried | Outcome |
|---|---|
| Taking the rounded series' pages before any crash | Rounding at the entry fell to 4 ms. It holds a byte for each return, 13 MB at `stress`, in views of 6,000 slots or more. **Kept.** |
| The crew for rings that are drawn or extended after the close | The lower ranks took 22 ms at the entry and 8 to 10 between, on eight threads, against 34 and 11 to 12 on three before. Side by side on eight, the whole choice only went from 116 to 112, and from 28 to 27 between. The groups are the same. **Kept.** |
| The groups' figures side by side, when one is large | About 1 ms was there to gain, and the noise hid it. **Kept.** |
| A large result to the leader alone | A choice that outlasts its step's commit was sent to every gateway, and each passed it on to the leader 12 ms later. A crash's always does. **Kept**, for results over 96 KiB. |
| A publisher's far copies of it held for 30 ms | They now come after the screens have been told. It costs those 30 ms while the near gateway is down, and only in a crash. **Kept.** One machine cannot show what these two gain. |
| Doubtful pairs summed in floats first, and exactly only within that rounding | We expected half. The sums fell from 5.5 s to 3.4 in the two seconds after the entry, but the test around them waits for each sum, and all settling only fell from 7.9 to 7.0. One stripe's step into a crash: 129 ms to 114. **Kept.** |

The whole path on that machine gave medians of 103 and 71 ms before and of 67 to 131 after, following the load on the host. That shows nothing either way.

**Whole results are late because the correlators are.** Their first stripe came 1.3 s after the close, and the judge then took 0.5 to 0.6 s over the 200 MB that it was sent. The cells are coarse far from the threshold,
and a crash brings most pairs near it. So settling takes 7 s of processor time in the first two versions and 2.4 cores after them, and renewing every cell would cost about as much.
The judge's preparing has the same low priority, took 0.4 to 0.9 s beside them, and was often stopped. That is where the lower ranks' 93 ms come from, and why no searcher is heard.

What we would try next:

- Settling several rows of a column in one call, or in the bytes of the sweep's kernel.
- Preparing ahead of the correlators, where they share a machine.
- Members as edits of the last result. A crash's 24,000 names are encoded or parsed four times on the way to a screen, and under 1,000 change.

A change of leader with no fault was seen once on the five machines, and not in the traced runs. A leader's patience can be as short as 15 ms, and as a crash enters the judge beside it takes every core while the stripes fill the network. We did not establish that as the cause.
