# A view of the whole market took the name of a user's list

**Found by** a model that tested real processes.

**How it showed.** With credentials, `settings --apply` added a view `energy` while Ann had a list of that name. `?view=energy` then gave her the market's groups.

**Cause.** The leader compared the settings' names with ids, such as `energy@user:ann`.

**Fix.** It compares them with names.

**Cost.** An operator cannot use a name that any user's list has.

**Test.** `Books.RefuseSettingsThatTakeTheNameOfAUsersView`.
