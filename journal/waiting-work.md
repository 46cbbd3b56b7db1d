# Work that waits in the history

Commit `22cd61eb` is not part of the product. It is one change on top of its parent, and holds the speed work
of `aef9ed3`, a catalog in the main log, and unfinished list views, users and zones. Most of the last three has
not been run. Each part's file in its `journal/` says how far it got.

It was merged without its content, so a plain merge does nothing. Take it with `git cherry-pick 22cd61eb`.
