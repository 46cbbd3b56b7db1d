# A full gateway that had fallen behind never applied its limit again

**Found by** a tester (a model). Release 0.6.0 has it too.

**How it showed.** It stayed `disk error`, with 161 MiB of `earlier-*` files under a limit of 70.

**Cause.** Starting afresh needs room, and retention waited for that to end.

**Fix.** The sealed segments go onto the shelf first, which needs no room. Retention may clear the shelf between tries of the rest.

**Cost.** None. A limit on quotes alone still needs room for one history file, which the disk's reserve is for.

**Test.** `OnlyCopy.SoItDoesIfTheDiskIsTooFullToStartAfresh`.
