# Work that waits in the history

Commit `bb22dcfd` is not part of the product. It is one change on top of its parent, and holds a catalog
in the main log, unfinished list views, users and zones, and quicker catching up. Most of it has
not been run. Each part's file in its `journal/` says how far it got.

It was merged without its content, so a plain merge does nothing. Take it with `git cherry-pick bb22dcfd`.
