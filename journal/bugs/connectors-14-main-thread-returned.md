# Python clients died at a redial once the main thread had returned

**Found by.** A model tester of the connectors.

**It showed.** "cannot schedule new futures after shutdown", with host names.

**Cause.** asyncio resolves names in an executor, which then takes no work.

**Fix.** The feed's and `subscribe`'s own loop then resolves them itself.

**Test.** `python/tests/test_interrupts.py`.

**Cost.** In that state a slow name server holds up the loop. `subscribe_async` runs on its caller's loop, and is as
before.
