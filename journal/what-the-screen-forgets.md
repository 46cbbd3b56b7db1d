# What the screen forgets, and when

Session 1.

**Problem.** Testers (models) found four things that outlasted what they belonged to: positions after a revocation, a view's symbols after
an unshare, its name in the tab's history after a sign-out, and a group's id after a restore.

| Thing | Chosen | Not chosen |
|---|---|---|
| Remembered positions | `/v1/session` says `revoked` only if the token is gone and not held, or the user was revoked. A token that a restore may have lost does not count. The sign-in form can erase too, for a browser that was closed until its cookie ran out. | Erasing at every end of a session: tried for 0.7.0, and a restore then erased everyone's. |
| Views that are not on show | Every 4 s the page asks for each other user's view of which it holds a button, an alert or the editor. | A stream for each, which would cost results that nobody looks at. Watching the catalog's revision, which every audit line moves. |
| The tab's history | An entry that names a list view carries its user, and any other user gets the bare address. | No names in addresses, which breaks reloads and bookmarks. Rewriting an entry when it is left, which misses those left by Back. |
| A group | It is known by its id and `since`, in alerts, links and the address. | Dropping alerts at a rewind: every start of all gateways looks like one, and links are not covered. |

The browser's own list of visited pages keeps addresses and titles. No page can erase that.

## The start of history while the store is down

`/v1/range` and `/v1/events` read a view's oldest result, which may be only in the archive. Nothing expires from a store that is down, so the
start that was last read stands, and one reading in the background tries again. A publisher that never read it says `start_unknown`.
Searching for the oldest readable version was not tried: each failed probe takes 5 s.
