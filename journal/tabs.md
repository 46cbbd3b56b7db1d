# Several tabs, one storage

## The problem

Each tab read the storage once, kept a copy, and wrote all of it back at any change, even a click on a
book. So a tab opened in the morning put the morning's positions over the afternoon's, and stored
them again after Remember had been unticked elsewhere. A file that could not be read cleared the panel,
lest old figures pass for new, and the clearing was stored too. Signing out removed the cookie, but
other tabs held a ticket that was good for a week.

## What is stored

| Option | Against |
|---|---|
| Every tab adopts what is stored | Figures change under the user, and two books cannot be watched side by side |
| A copy for each tab | Which does a new tab open? And old copies of positions pile up |
| Tabs keep what they show, and write only the part that the user changed | A tab can show positions that are not the remembered ones |

The third was chosen, and the dialog names what is remembered to answer its fault. Remember has no
state of its own: it is on while something is stored. A change reads the storage, edits one field and
writes it, so after an untick there is nothing to edit. Clear erases the stored positions only if they
are this tab's. Two tabs could still race between the read and the write, but only one has the keyboard.

Remember being one state for all tabs made it a lie in one case: ticked in an empty tab, it showed ticked in the
tab that had the positions, and stored none. Now each tab adds what the storage lacks when Remember comes on, and
the box is half ticked wherever a reload would lose what is on show. The format did not change.

A bad file now leaves the positions, and its error says whose figures are on show.

The answer about netting had to be stored, which made version 2. Version 1 is read as netted, as it was
shown. It is removed before version 2 is written, as a large book does not fit twice, and put back if that fails.

## Signing out

A `BroadcastChannel` reaches the tabs of one address. That is not enough: two publishers on one host
are two origins that share a cookie. Their tabs ask their own publisher every 4 s with the cookie alone.
If that is refused while the ticket is accepted, the cookie was removed, and the tab reloads. The cookie's
lifetime is rounded down, so it ends up to a second before the ticket, and must be missed twice.
The cost is a `HEAD` request from each screen of a secured cluster every 4 s; it was not measured at 10,000 screens.

Revoking tickets in the publishers would be stronger, but tickets are signed and not stored, and every
publisher would have to learn of each sign-out through the log. It would not reach a tab on another
host either, which signed in by itself and has a ticket of its own. That limit is in the manual.

With site data blocked, the first read of the theme threw and nothing started. Catching that was
half the fix. The cookie is refused too, so a secured cluster would have asked for the token for ever. Signing
in now also fetches a ticket, which the tab keeps in memory.
