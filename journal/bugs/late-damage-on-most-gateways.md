# With folders on most gateways, a restore drops the entries beyond late damage without a word

**Open. No fix was tried,** for lack of time.

**Found by** a model tester, in [the fix for one folder](damage-after-the-checkpoint.md). 0.6.0 does it too.

**How it shows.** 120 quotes were acknowledged. The backup had no checkpoint, and a flipped bit at quote 36. With copies on all three gateways, the restored log had 35 quotes.
Beside an older sound folder it had 60, though each quote was sound in some folder. `gateways found --restore` reported a plain restore, and `export quotes` exited with 0.
With that folder alone, the command says that quotes were left out.

**Cause, inferred.** Most folders run as they are, and elect a leader before the command comes. The new term makes the entries beyond the damage older than the log's end (`fate_of_stranded`).

**Test.** `tests/bugs/test_damaged_copies.py`, which has the case of three copies.
