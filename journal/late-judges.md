# A late judge's groups

Session 4. The developer was a model.

The ten groups must reach 98% of the size that a long search finds. A judge that had no time to prepare gave about 95% from 25,000 instruments on.
[We had blamed](wide-markets.md) the rule that it only mended its later groups. That was one of two causes, and in a crash it was the wrong one.

    build/arena_crash --tails 4 --views plain --threads 8 --seed 5 --instruments 50000 --stays --versions 100 [--behind] [--calm] [--avx2]

That judge has no farm and no whole graph, which is the worst case. `--behind` prepares nothing. Each figure is one run, on eight virtual cores of a Zen 5.
**The reference is the best total that any of these ways found,** and no exact one. At 25,000 in a crash, the team's search of the whole graph, 100 times as long and started from the judge's answer, added 0.2% to it.

## Two causes

| The total size at 50,000 | A crash's 8th version | The 96th calm one |
|---|--:|--:|
| Prepared, before | 29,492 | 3,055 |
| Late, and mending | 27,904 | 2,961 |
| Late, with a ring and a brief search for each group, one by one | 28,089 | 3,134 |
| Late, with the long searches side by side | 28,612 | 3,147 |
| That, and a sample of the market at every close | 29,877 | 3,376 |

Runs drift apart by chance, so the calm's first two rows started 1% under the others.

1. **Mending wears a group down,** by 3% in a calm. Searching it again stops that.
2. **A late judge never looked for new groups.** A crash leaves a dozen of 500 to 800, and its sweep finds a few. The others came from a sample of the market, which was taken only while preparing, and only if the list was short.
   So a prompt judge missed some too: in the calm it was a tenth short of what samples found, unless the farm told it.

## What was kept

| Change | Gain | Price |
|---|---|---|
| The later groups without a ring get their long search side by side, also before the close. Mending is deleted. | The first cause. In the calm it takes about 85 ms of processor time, against 75 for mending and 100 for brief searches one by one. | About 170 ms in a crash at 100,000 with AVX2 |
| The market is sampled every 8 versions while preparing, and again while that finds groups | A prompt judge's calm total at 50,000 goes from about 3,100 to 3,500, and a late one has the same. | At 4,000, preparing takes 23 ms in the median for 25, and 45 at p90 for 31. |
| After 12 versions without one, or after a sweep, it is sampled after the close, for one new group a version | The second cause | 70 ms, and 120 for each group, at 100,000 with AVX2 |

| Not kept | Why |
|---|---|
| A whole sample after the close | It is right at once, but takes 1.0 to 1.6 s at 100,000, so the judge falls further behind. |
| A sample in every preparation | It doubles preparing at 4,000 and 12,000, and finds nothing there. |
| A sample in the crash's first version | That version is already the slowest. |

| A crash at 100,000 with AVX2, in % of about 60,100 | It enters | 1 later | 2 | 3 | 4 | 6 | ms after the close |
|---|--:|--:|--:|--:|--:|--:|--:|
| Late, before | 94.0 | 93.8 | 93.4 | 93.4 | 93.4 | 93.4 | 210 to 310 |
| Late, now | 94.6 | 95.7 | 96.5 | 97.4 | 97.9 | 99.3 | 440 to 570 |
| Prompt, before | 94.0 | 97.9 | 99.2 | 99.8 | 100 | 100 | 80 to 160 |
| Prompt, now | 94.6 | 99.2 | 99.9 | 100 | 100 | 100 | 100 to 130 |

**The version in which a crash enters is still under 98%, and so are a late judge's next four.** Over a crash's 300 versions that costs under 0.1%. The largest group is chosen as before.
A late judge takes twice as long as it did, but well under a step, so it still catches up. At 40,000 the version after the entry takes 44 ms for 31, and the entry and the leaving are unchanged, at about 135 and 12.
