# `/metrics` answered a foreign Host and Origin

**Found by** a model that tried the suspects.

**Cause.** Only the publishers' API checked them.

**Fix.** Both use one check of the Host, and `/metrics` refuses any Origin. Health checks are left open.

**Test.** `test_no_foreign_page_reads_the_metrics`.

**Cost.** Prometheus must reach a cluster without TLS by number, or by a name in the cluster file.
