# `feed kafka://` refused the lines of 0.7.0's relay

**Found by.** A model tester of the connectors, who followed the changelog's upgrade step with the real 0.7.0.

**It showed.** "Its line was fed from something else than Kafka; give another --line". That advice stored every quote again.

**Cause.** The step was tried with a bare offset, which 0.6.0 stored. 0.7.0 added a checksum of the value alone.

**Fix.** That cursor is read, its checksum is compared, and the fields are those that the relay read. The refusal now asks for `--after` too.

**Test.** `test_it_goes_on_from_the_cursor_of_the_relay_of_0_7_0` and the one after it. The tester's script, with the real 0.7.0, stores 20 of 20.

**Cost.** The relay ignored a venue. Now one stops the run, which asks for `--header`.

**Wrong guess.** The refusal at first advised `retire --cursor`, as the spec did for a long lead-in. That sets only a cursor that is void or empty, so both were corrected.
