# A replay left out the events of its first versions

**Found by** a model that tested real processes.

**How it showed.** `replay --events --from V` printed nothing for an event just after `V`, with exit code 0.

**Cause.** The first replayed result looked like the view's first, before which nothing can have happened.

**Fix.** A replay searches the 121 open versions before its first, and does not print them. If those are gone, events are absent from the results that depend on them, and `--events` warns.

**Cost.** A replay with `--from` takes as long as 121 more versions.

**Test.** `tests/e2e/test_replayed_events.py`.
