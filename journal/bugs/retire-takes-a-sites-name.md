# `retire` gave a site's declared line to the main log

**Found by** a tester (a model).

**It showed.** A declared line was retired before its site had first started. The site then refused the line for good.

**Cause.** `retire` tries every log. The main log has a place for each declared line, so it began a run to end, and with that owned the name.

**Fix.** Any log but the one that the cluster file names ends a line only if it has had a run of it.

**Test.** `test_retire_leaves_a_declared_line_to_its_site` in `tests/e2e/test_line_owners.py`.
