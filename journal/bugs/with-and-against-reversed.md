# With and against were reversed

**Found by** a tester (a model) of release 0.8.0, in Chromium. A name at +0.91 to a residual group was listed at −0.86.

**Cause.** The group's mean is signed by its rising side, and this group had only a falling one.

**Fix.** A group with one side moves with that side. For two, the panel's title names the side.

**Cost.** None. **Test.** `test_a_name_that_falls_with_a_group_that_only_falls_moves_with_it`.
