# A starting publisher refused a stream of several views

**Found by** a tester (a model), from reading, and then shown on real processes.

**How it showed.** `?views=` got 503 from a publisher without the settings, though the manual says that it accepts any stream and calls it stale.

**Cause.** That path knew only a single view. **Fix.** It takes them all.

**Cost.** None. **Test.** `test_a_starting_publisher_accepts_a_stream_of_several_views`.
