# A change forgot that a list was market-neutral

**Found by** a tester (a model), on real processes.

**How it showed.** It was neither neutral nor robust after `emerging` was switched on and off.

**Cause.** Clients took a flag that equalled an emerging view's default for inherited.

**Fix.** The view records which it was given, and the API tells them as `stated_flags`.

**Test.** `test_flags_that_were_given_outlast_a_spell_as_an_emerging_view`, and its twin in `python/tests/test_list_views.py`.
