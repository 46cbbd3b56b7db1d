# The last known losses and wrong answers

## State

**None of these fixes has been run, and the program has not been linked with them.** The machine was needed for a release before the first build ended.
No test below has been seen to pass, or to fail without its fix, and no changed C++ test has been compiled. The README and the changelog already
describe the fixes as made, so run these before a release, or revert a fix's one commit. clang-format and flake8 passed, and clang-tidy was not run.

| Bug | Rule | Compiled | Run first |
|---|---|---|---|
| A followed pipe repeats rows | [It heeds the floor, goes on, and fails at its end](line-floor.md) | `feed.cpp` but for its last edit; not `pacer.cpp` | `e2e/test_floors.py`, and all that follow a pipe: `test_following`, `test_feeding_whole`, `test_misread_files`, `test_splits`, Python's `test_twins`, `tests/outside` |
| A retired `*` site | [It keeps its names until `retire --gone`](line-owners.md) | All | `e2e/test_line_owners.py`, `sim_sites_test` |
| A line that 0.5.0 moved | [Rows of an old bookmark count as left out](line-owners.md#a-line-that-050-had-moved) | Not `pacer.cpp` | `operations/test_lost_entries.py`, `test_released_formats.py` |
| A sparse delayed feed | [It is overdue after its backlog](line-owners.md#an-idle-line-after-its-backlog) | All | `e2e/test_delayed_feeds.py`, `gateway_test`, `sim_sites_test`, `sim_cluster_test` |
| The length of bars | [Ask unless the rows show it](rows-date-themselves.md#the-length-of-bars) | None | `files_test`, `e2e/test_cut_files.py`, every other test of files, and the comparison with the files that 0.5.0 read |
| Twins after a damaged restore | [Their numbers are forgotten](twin-prints.md#after-a-loss) | All | `operations/test_lost_entries.py`, `sim_gateway_test`, `sim_cluster_test`. No test covers `stored_number` being 0. |
| `late_quotes` past 16,384 symbols | [A version counts once](bugs/site-version-in-parts-counted-once.md) | All | `sim_sites_test` |

The fix for bars is the riskiest. It refuses files that 0.5.0 read rightly: bars that are longer than a step of a minute or more, and fewer than five bars that would be moved.

## What remains

- A site that was called gone and comes back may have a line that another log has taken since.
- Rows that a line's old log has lost are no longer called stored, but they are not sent again either.
- A twin's pipe under a new name leaves out rows that share the floor's timestamp, with a warning and exit 0.
- A perfectly regular thin symbol at a step under a minute, and a wide table of one row, can count at other times than a fuller file's. The guarantees state that as an assumption.
- If only a version's last part is late, all its quotes count as late.
- `src` has grown by 88 lines, where it was meant to shrink.
