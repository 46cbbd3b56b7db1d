# A longer window gave one owner all the room

**Found by** a tester (a model), on real processes.

**How it showed.** An owner made six views at a short window, where three fit at a long one. The long window was then accepted.

**Cause.** The check of [226](226-longer-window-overfilled-judges.md) left out the owner's share.

**Fix.** It checks each owner's sum too.

**Cost.** One owner's views can stand in the way of a longer window. The refusal names the owner.

**Test.** `Admission.SettingsGiveNoOwnerMoreThanTheirShare`.
