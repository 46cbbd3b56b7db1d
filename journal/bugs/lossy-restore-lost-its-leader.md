# A change of leader in a restore with lost entries dropped sound quotes, or stalled

**Found by** a tester (a model), after [an earlier fix](restore-sets-its-source-aside.md).

**How it showed.** The source was killed in the first moments. Quotes beyond the damage were gone, or the source set the only checkpoint aside and nobody led again.

**Cause.** The first leader filled the gap between its log and its checkpoint through Raft, in its own term. But Raft's logs showed only the part before the damage,
so any gateway could be elected, and only the source had the rest. Each fix had added an exception: to standing, to vetting, and to what a leader writes.

**Fix.** The source makes its own log whole on its disk before it takes any part (`Rebuilder`). Entries keep their terms, and come from whichever folder has them sound.
A barrier stands for each of the rest. From there on it is an ordinary restore, and the exceptions are gone. Sound entries after the checkpoint, which used to be dropped, stay too.

| Option | Verdict |
|---|---|
| Only the source may lead until the gap is filled | By reading: an older, longer log refuses it the vote, and has committed entries that it would write anew. |
| The source fills the gap alone, from its own files | By reading: an older folder keeps entries that are barriers elsewhere, or has committed them under another term than the source guesses. |
| A barrier takes the term before the gap | By reading: it could match a peer's entry that a later leader had undone. It takes the term after. |
| Each peer vouches only for what leads up to the source's own entries | Built. Seed 952 left the replicas different. Now what one folder vouches for is shown to the others. |

**Wrong guess.** Gates that opened too early in the simulator looked like a damaged folder ignoring its own checkpoint. Holding that one back changed nothing. The checker had
not yet been told of the loss, and other seeds were [a bug of their own](restore-left-its-source-behind.md).

**Cost.** The first leader waits until the source has heard every gateway. Two new messages between gateways.

**Tests.** `test_a_lossy_restore_outlasts_a_crash_of_its_source`, in which a limit on the size of files holds the moment open. `LossyRestore.*` and `RandomLossyRestores`, with two sabotages.
