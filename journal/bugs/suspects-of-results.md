# Suspects about results that were tried

A model tried each on real processes, on a busy machine.

| Suspect | The run | Verdict |
|---|---|---|
| Two stripes that are behind never meet | Two stripes with one copy each, at 12,000 instruments, stopped for different shares of the time. With stops of 5 and 7.3 s, every eighth version was whole. With about 1% of a core each, 11 of 100 were, at most 32 apart. A model of the choice, over 300 pairs of speeds, met at least every 16 versions while a version took up to 12 steps. | Not real. From about 16 steps a version, graphs come after the log has stopped waiting. |
| A crash starts snapshots without end | 16,000 instruments, where 84 million edges came at once. All 106 versions were whole. | Not seen. The machine could not carry 40,000. |
| Weekly and monthly bars raise no event | 420 bars of each. | Real in 0.4.0, and ended by [the fix for nights](067-nights-use-up-events.md). |
| A change of the window loses events | Eight runs, with changes from 80 steps before an event to just after it. | Not real. A break-up comes up to 31 steps later, as after a judge's start. |
| Results at `desk` lack a group that a replay finds | 300 versions of a plain and a neutral view. In 24 and 31 cases the replay had a clique, outside the listed groups, that was larger than the last of them: by at most 8 of about 60, and by 1 of about 6. No planted group was missed as a whole. | The search is not exact, and a group need not be the largest. |
