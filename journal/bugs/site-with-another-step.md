# A site with another step acknowledged quotes that could never count

**Found by** a tester (a model), with `added_site_takes_the_files_step_and_never_counts`.

**How it showed.** A log was restored under a new cluster file with another `step`, and a site was added with that file. `feed` and `status` exited with 0, and every result lacked the site's line.

**Cause.** The main log refused the site's prices, but the site did not count that among its reasons to refuse producers.

**Fix.** It does now, and its state says what to do. So `status` fails, and nothing is acknowledged.

**Test.** `test_a_site_with_another_step_takes_no_quotes` in `tests/operations/test_archive_slips.py`.

**A wrong guess.** The first fix asked the present link for the step. The main log hangs up on such a site, so the tester's script still showed the bug while the new test passed. The step is now remembered.
