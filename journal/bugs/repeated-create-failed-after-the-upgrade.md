# A repeated `views create` failed after the upgrade

**Found by** a tester (a model), on real processes. No release had it.

**How it showed.** `views create e --emerging --robust`, first given under 0.6.0, said "there is a view e already".

**Cause.** [A view now records which values were stated](change-forgot-stated-flags.md). 0.6.0 recorded none, so the same request counted as a change.

**Fix.** A creation is compared only by its values with a view that records none. A plain `PUT` still records them, under the same definition.

**Test.** `test_a_create_may_be_repeated_though_what_it_stated_was_not_recorded`.
