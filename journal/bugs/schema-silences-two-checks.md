# A saved schema silenced two checks

**Found by** a model that read the project's notes. With a schema, neither bars that are stamped a step late nor a date that was added to times of day stopped the job.

**Cause.** `--bar-seconds` and `--time-column` are also the answers to those two questions, and `describe` writes both whether or not a person gave them.

**Fix.** The answers are keys of their own, `aligned-bars` and `own-dates`, as `unsorted` already was.

**Tests.** `test_a_schema_keeps_the_check_...` in `tests/e2e/test_schemas.py` and `test_unlike_bars.py`.

**Cost.** A schema of 0.8.0 in which a person had answered asks once more.
