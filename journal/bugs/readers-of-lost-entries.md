# `export`, `replay` and lookups misreported lost entries

**Found by** testers (models), as leads.

| How it showed | Cause | Fix |
|---|---|---|
| `export quotes` warned of lost entries, and exited with 0 | Only damaged segments counted as a failure. | It exits with 1. A gap that retention left is still only a warning. |
| `replay --from`, far beyond the gap, failed with "seals version out of order" | It recomputes from the first entry, and was not told of losses. | It asks for them, warns, and goes on from the seals. |
| Lost versions were said to be deleted by retention | A missing step does not show why it is missing. | The words name both causes. The code stays `deleted`, which programs match. |

**Cost.** A script that exports such a log now sees a failure. A replay checks no quotes after the first lost entry.

**Tests.** `test_a_lossy_restore_outlasts_a_crash_of_its_source` and `test_a_restore_that_has_lost_steps_serves_the_rest_and_computes_fed_history`.
