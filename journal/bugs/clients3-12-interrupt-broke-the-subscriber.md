# Ctrl-C on a busy Python subscriber raised another error, or was lost

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Of 719 interrupts, 65 raised `RuntimeError` and 3 did not end the program.

**Cause.** The links ran on the caller's thread, so a signal handler could raise inside any callback of the event loop.

**Fix.** They run on a thread of their own, still only while the caller waits for a message.

**Test.** `python/tests/test_interrupted_subscribers.py`.

**Cost.** A thread for each subscriber, and two changes of thread for each message. It was not measured.
