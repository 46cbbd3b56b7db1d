# A list view guessed who was quiet

**Found by** a model that tested real processes.

**How it showed.** Members that were quoted every second, at an unchanged price, were called `quiet`.

**Cause.** For a symbol without a slot, having no move was taken for having no quote.

**Fix.** The tape follows the steps' `quiet_turns`, with the code that the reslotter had for it. A member has moved within the reach, and its state is known from that move on, so it does not depend on where a judge's tape began. After `max_gap` is raised, none without a slot is called quiet until a step says so again.

**Cost.** Every tape keeps a bit for each column, and looks up the names that fall quiet or come back.

**Test.** `ASymbolWithoutASlotIsQuietOnlyWhileTheStepsSaySo`, and `tests/e2e/test_list_views_agree.py`.
