# Users, revocation and the audit trail

Everyone shared one view token. A ticket was an expiry signed with that token, so any trader could make one, a sign-out only removed
the cookie, and removing a leaver took a restart of every machine. Nothing said who had exported quotes or changed a threshold.
The options below were weighed on paper. Only the chosen ones were built.

## Sessions

| Option | Why not |
|---|---|
| Tickets of 15 minutes that publishers renew | A revocation has to take 2 s, so a list is needed anyway. Renewal then adds nothing. |
| Each session an entry of the catalog | No sign-in while the log has no quorum, and whoever holds the view token could fill the catalog |
| An authenticating proxy | It gives names but no rights, and gateways are not behind it |
| **Signed tickets, and a list of those that have ended** | Chosen. The key needs the node token. |

The cost is that teams are in the cookie, which bounds them at about 2,500 bytes. The list is bounded too: a name's 4,097th sign-out
in a week ends all of its sessions with one entry.

## Knowing of a revocation

A node that hears nothing cannot tell a quiet log from a cut link. So it asks most gateways every 400 ms, doubts a copy that is older than
1.7 s, and looks over its open streams every 200 ms. In doubt it serves only the whole market, which it has no news of anyway. Refusing
everything would have turned each loss of quorum into a sign-in dialog on every screen.

Gateways were first to read their own ledger. But a site's have no catalog, and a deposed leader's is old without its knowing. They now use the
publishers' `Registry`, from their start: waiting for the first named token [locked out a site's](bugs/234-cut-off-site-locks-out-a-token.md).

Reception checks each message against one table, in which whatever is not listed is for nodes. Leaving the checks to the services had already
gone wrong once: the feed service took "not the feed token" to mean "a node", which every named token would have passed.

## The trail

Entries that stay in the catalog would fill its 32 MB in days. The lines go as entries that are written as removed, and `comove audit` reads the
logged changes. A line first followed its change, and is now [inside it](bugs/audit-line-apart-from-its-change.md).

## A mistake on the way

A page behind a proxy must learn that its ticket has ended, so the check of `Origin` lets an ended ticket through. At first the request then went on to
the cookie: a leaver's page on a sibling host could have opened a stream as whoever visited it. A foreign page's cookie now counts only beside a valid secret.

## What the first runs showed

- The publisher audited every request to change something that got a 2xx. But deleting a view that one cannot see gets 204, as for none, so the trail said
  that Bob had deleted Ann's view. It also lacked whom a view was shared with. The line is now written where the change is committed.
- A gateway hung up on a query that the token did not allow. The client took that for silence, called again for 5 s, left 18 refusals in the trail and
  said "no answer". The query now gets a page with the reason.
- `tokens revoke --user user:ann`, the spelling that the trail prints, ended the sessions of `user:user:ann` and reported success. No list of users exists,
  so the command now looks for the name among the tokens and in the trail, and fails if it is in neither.
- Nobody could find or drop a leaver's views. Letting the node token into the HTTP API would put it in browsers, so there is a right, `manage_all_views`.
- A view's id holds its owner's name, and a name of 128 bytes did not fit. One with a comma split a list of views.

In five trials on three loopback hosts, both publishers had closed a token's streams 0.10 to 0.19 s after `tokens revoke` returned.
The test for leaks first asks with the node token, and requires that the four kinds of query that can hold a private view, and the trail, do give it away.

## Not done

- Users cannot make their own tokens, and `tokens` needs the node token.
- The provider's back-channel logout is not taken, and teams change only at the next sign-in.
- Metrics, `status` and revisions show how many list views and changes there are, though not whose.
- A restore names the tokens that hold afterwards. It cannot know which of them the lost entries had revoked.
