# A plus became a space

**Found by** a tester (a model) of release 0.8.0. `comove groups ACHR+` found nothing, and so did commands about a user with a plus.

**Cause.** Three places built queries with a call that leaves a plus as it is, and the publisher reads that as a space.

**Fix.** One function, `screen::target_of`, escapes all but unreserved characters.

**Cost.** None. **Test.** `test_the_command_passes_on_the_gaps_and_a_plus`.
