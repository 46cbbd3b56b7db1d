# A twin that resumed with its next message had its line named

**Found by.** A model that tested the fixes for twins, which had caused it.

**How it showed.** A lone twin with the numbers `sequence * 1000 + index` restarted after `stored_number()`. All was stored, and results named the line
for a whole window.

**Cause.** The unused numbers before its first quote became a hole, which no twin would ever cover.

**Fix.** If the run's last blocks of numbers all begin a fixed stride apart, and a starting twin begins the very next, the gap is one of its own like any other.

**Test.** `ALoneTwinThatGoesOnWithTheNextMessageIsNotNamed` and the two after it in `tests/sim/gateway/twin_restarts_test.cpp`.

**Cost.** If a twin dies within a message and the next starts with the following one, the rest of that message is a silent gap.

**Still open.** With irregular numbers, such as Kafka offsets with gaps, a twin that resumes sends just what one that has lost some quotes does. Taking
a call of `stored_number()` as a promise, or trusting any gap of a usual width, would hide real losses. Such a twin should resume with the stored quote itself.

## Found in that fix (fixesE-9)

A model showed the cost above as a wrong answer: a twin died after 3 quotes of a message of 8, and no result named the line. The shortcut now holds only if the last
block is as long as any of the 64 before it. So with messages of unlike lengths, a twin that resumes after a short one is named again, which is the lesser fault.
The test is `OneThatLeavesAMessageUnfinishedIsNamed`.
