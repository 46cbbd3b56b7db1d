# A gateway that booted beside a dead one and a full disk stayed gated

**Found by** a model, while it fixed [a related wait](rebooted-zone-waits.md).

**It showed.** Of five gateways one was dead, one could not store a vote, and one had just started. Three sound gateways heard each other, and acknowledged nothing. It takes no zones.

**Cause.** Without the fifth, the gate needed a leader, and nobody could be elected without the gated one.
The leader is needed because the silent gateway may have led. It may count an acknowledgement that the booted one has lost, and commit that entry later with one more.

**Fix.** An election would end that leader's term, but so does less. A gate that has heard an ungated majority for 0.9 s, and has no floor, asks for a *fence*: a term above their highest.
A voter that knows no leader moves to that term, in memory if its disk fails. Once a majority was behind the fence at one moment, the furthest of their logs is the floor.

- **Two rounds.** One of them could otherwise answer, restart, and return to the old term before the last had left it.
- **Every gate takes over its peers' fences,** since a restart forgets one that was only in memory.
- **No witness has a change of membership half made.** That change may be committed elsewhere.

**Not chosen.** Asking whoever led the three's last term. That fails if the dead one led, or if a failed election has raised the term.

**Tests.** `gate.pml` loses nothing with `LEAVING` (213,872 states), also with an election (1,555,651) or a replacement (3,139,111). It takes the two rounds as one step.
It loses an entry with `TERM_NEED_NOT_BE_LEFT` or `LEAVING_IS_NOT_PASSED_ON`, and `progress.pml` fails with `NOBODY_LEAVES_A_TERM`.

Without the rule, every seed fails of `Excused.OneThatBootsAloneStandsInForAFullDisk`, `Fenced.*` and `RandomSieges.OneThatBootsStandsInForAFullDisk`.
In `FencedSabotage` the peers only claim the fence, and the audit finds an entry on too few disks. `LeaderlessGate.*` tests the three conditions.

To bring the rule into more random runs, a patched build asked for a fence at once, obeyed it under a leader too, and put off the leader's evidence. It passed 300 seeds of five random scenarios.

**Cost.** Three fields in polls and answers. A start that cannot hear the leader may cause one needless election.

**What still waits,** for room or for the fifth gateway:

- The failing disk has entries that the three sound ones lack. They may have been committed with the dead gateway and the booted one, and only a leader sends entries.
  [That was fixed later](longest-log-on-a-failing-disk.md). Two ways were weighed at first, and neither was built.
  The booted one could copy them without a leader, as `gate.pml` already allows, but that needs a new message and a way to overwrite a log outside Raft.
  Or the failing one could lead on three stored votes without its own, but then every full disk would stand for election.
- A change of membership is half made.
