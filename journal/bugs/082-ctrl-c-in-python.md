# Ctrl-C parted a quote from its cursor, or hung the producer

**Found by.** Model testers of release 0.4.0 (clients, reports).

**It showed.** Quotes were stored twice after resuming, and one run in five never ended.

**Cause.** The caller's thread changed the outbox in several steps, under a `Condition` whose `__enter__` is Python
code.

**Fix.** A caller hands over one call with one append (`inbox.py`), and the feed's thread, where no signal handler runs,
makes it. Waiting uses the interpreter's own locks.

**Test.** `python/tests/test_interrupts.py` raises KeyboardInterrupt at thousands of seeded points, at the events where
the interpreter runs handlers.

**Cost.** `send` takes about 7.5 µs of processor time in place of 3.6, and `send_many` about a fifth more, on a busy machine.
A `partial` in place of the closure gained nothing.
