# `export` blamed retention for a loss, and could not name the quotes between two holes

**Found by** a model tester (the blame), and a model, by reading (the rest).

**How it showed.** Three gateways with no limit all lacked the oldest file. `export quotes` said that retention had dropped it, and exited with 0.
With a damaged entry and, later, a missing segment, the export failed at the quotes between them.

**Causes.**

- Only a single gateway said that its start was lost, and a gap in the shelf always counted as retention's.
- A shelved file was removed before `retained` recorded that, so a crash could make a drop look like a loss.
- The quotes after a hole are named by the next seal. In a gateway's history, the search for it failed at a hole without saying where to go on.
  If the hole was taken for a gap, the search read on across it, and used a later table. A peer that was being refilled made it look like one.

**Fix.** Any start or gap that reaches `first_owed` is a loss, and the client treats such a gap as the damage that it stands for. A drop from the shelf is recorded first.
The search for seals fails at a hole or gap, and says where that ends, unless history is still being copied.

**An attempt that failed.** Copying the entries around holes, with no change to that search, made `export` print quotes under the wrong names.

**Cost.** Up to 64 steps of quotes between two holes are left out if only lost seals could name them, with a warning and exit code 1.

**Tests.** `DamagedExport.DoesNotBlameRetentionForALostStart`, `NamesNoQuoteByASealBeyondAMissingSegment` and `GivesTheSameOnceEveryGatewayHasBeenRefilled`;
`Holes.NorIsADropFromTheShelfThatAPowerCutInterrupts`.
