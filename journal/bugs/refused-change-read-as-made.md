# The trail did not say that a change was refused

**Found by** a tester (a model).

**How it showed.** A failed `retire` left only a `change` line. One refused `comove audit` left about 100 lines, and so used up its caller's minute.

**Cause.** A change's line is written before its verdict. A refused client dials again, from another port each time.

**Fix.** A refused split or retirement gets a second line, with the reason. A split's line has its ratio and time, so a second split of a symbol on one link is no longer taken for a repeat. A caller's repeats of its last refusal are only counted.

**Test.** `test_a_refused_request_is_in_the_trail_as_such_and_its_repeats_are_counted`.
