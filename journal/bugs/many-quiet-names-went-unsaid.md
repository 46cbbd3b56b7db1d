# `quiet` omitted names when thousands fell quiet together

**Found by** a tester (a model), which tried a limit that [bug 111](111-quoted-names-quiet.md) had left.

**How it showed.** A seal named none of the instruments without a slot that fell quiet or came back, if their names took over 64 KiB. Replays and list views go by that. Only the test showed it: a real run with 4,000 such names gave the right answer, probably since its members held slots.

**Cause.** The bound was far below what a market's close can need.

**Fix.** It is now 6 MiB, which is what all listed symbols may take. Room for their framing too would pass the size of a record by 115 KB, so a table that is within a twelfth of full, and falls quiet all at once, is still left unsaid.

**Cost.** Such a seal is as much larger as its names.

**Test.** `Slots.ASealNamesAllWithoutOneThatFallQuietOrComeBackTogether`.
