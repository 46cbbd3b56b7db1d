# The fault campaign `views` finds results over 2 s old and unmarked

**Found by** the full CI, at commit `4b5ff1a`. The campaign had passed once on an earlier commit.

**How it showed.** In "the cluster restarts with one gateway late", 20 results on the recorder's bare screens were read 2.1 s
or more after their close, and not marked late. Both publishers wrote them at an age of about 1,475 ms, and `watch` had the
same version at that moment.

**Cause.** The test was wrong. The recorder ran all its bare screens, 90 of them by then, on one event loop, and noted the time
at which that loop came round to a message. A copy of the recorder with a timer and a stack sampler on the loop failed in the
same way at its first run. The loop stood still for 366 ms and then for 280 ms, mostly in `ssl.do_handshake`, and the five
unmarked results were all noted in the last 15 ms of the second stall. The handshakes were those of the other screens, which
dial again after an outage. Those of removed views dial ten times a second for the rest of the run. Garbage collection added
stalls of up to 134 ms at other times.

**Fix.** Each bare screen is a process, and takes its own times. No limit, scenario, load or excuse has changed.
The kernel's receive times were the first idea, and were not tried: TCP gives the time of the newest segment that a read took,
so a reader that stalls until the next result has come would still be blamed.

The first run of the new recorder failed in another place. It asked one publisher for the history of all 18 views at once,
where the manual allows 8, and four pages got the documented 503. The recorder now keeps to 8. It still does not try again,
so a page that is refused fails the run.

**Test.** `test_a_stall_of_the_recorder_does_not_delay_a_screens_times`, and the campaign. The test that a cancelled screen
notes nothing more became `test_a_finished_screen_adds_nothing_to_the_record`, since screens are now killed.

**Checked by** a model that did not write it. With a mock publisher, results held for 2.15 and 2.5 s were still caught. It found
one way in which the new test was looser: an error while taking a note ended only that screen's thread. That now fails the run.
