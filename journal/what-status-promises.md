# When `status` fails because screens get nothing

Session 1.

**The problem.** A producer whose clock was 2 s fast had every quote refused. Every screen was stale, and `status` exited with 0: it asked only whether sealed versions got results.

| Option | Why not |
|---|---|
| Require a ready publisher | The manual tells scripts to wait for a start with `status --wait`, before any feed runs. They would wait for ever. |
| Require one while any line has not ended | A killed producer's line never ends, and operators run `status` to find and retire it. |
| Require one if it was ever ready | The answer at night would depend on the last restart. |
| **Require one once a producer has been connected for 10 s, and otherwise one that reaches the log** | Chosen. |

What is left: after the last producer has died, `status` exits with 0, as it does at night. It cannot tell the two apart. `--expect ready` and `ComoveScreensStale` do not try to.

`drain` had the same blind spot. With no feed it looked at no other publisher. It now needs one that answers and reaches the log.

## Later

Session 2 made `status` fail whenever screens get no results, at night too, and told scripts to wait with `--expect up`. In session 3 many scripts of fixed bugs turned out to wait with a plain `status`, with or without `--wait`, as 0.7.0's manual says, and could no longer start.
So the strict answer is now that of a plain `status` once the log has a version. Before that, and with `--wait`, the rule above holds.
