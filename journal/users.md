# Users, revocation and the audit trail

Everyone shared one view token. A ticket was an expiry signed with that token, so any trader could make one, a sign-out only removed
the cookie, and removing a leaver took a restart of every machine. Nothing said who had exported quotes or changed a threshold.
The options below were weighed on paper. Only the chosen ones were built, and none was timed.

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
publishers' `Registry`, and start it at the first named token, so a cluster that has none sends nothing new.

Reception checks each message against one table, in which whatever is not listed is for nodes. Leaving the checks to the services had already
gone wrong once: the feed service took "not the feed token" to mean "a node", which every named token would have passed.

## The trail

Entries that stay in the catalog would fill its 32 MB in days. The lines go as entries that expire at once, and `comove audit` reads the
logged changes. A line cannot be in the change that it describes: the log does not say whether a change's conditions held, so it
would report changes that were never made. The line follows the change, and the answer waits for it. A crash between the two loses the line.

## A mistake on the way

A page behind a proxy must learn that its ticket has ended, so the check of `Origin` lets an ended ticket through. At first the request then went on to
the cookie: a leaver's page on a sibling host could have opened a stream as whoever visited it. A foreign page's cookie now counts only beside a valid secret.

## Not done

- Users cannot make their own tokens, and `tokens` needs the node token.
- The provider's back-channel logout is not taken, and teams change only at the next sign-in.
- `comove status` takes no named token: a thousand searchers would each have to follow the catalog.
- A restore names the tokens that hold afterwards. It cannot know which of them the lost entries had revoked.

## State

All is written, and `comove` compiles and links with it. The page's unit tests and ESLint passed on its changes. **The program has never been run with it**, so
nothing above, and nothing in docs/security.md, has been seen to hold. Before it is released:

1. Build and run `users_test`, `http_test`, and `Users*` and `*Revoked*` of `sim_gateway_test`. None of them has been compiled. Nor have the fuzzers or benchmarks, which now link `users`.
2. Run `tests/operations/test_users.py`, `tests/operations/test_private_views.py` and `tests/browser/test_sign_on.py`.
3. Run the existing tests of secured clusters, since refusals are worded anew and tickets have another form: `test_planned.py`, `test_tabs.py`,
   `test_troubled_screen.py`, `test_other_addresses.py`, `test_packages.py`, the Python client's, and the fault tests.
4. Run clang-tidy and the page's type check, and see what linking libcurl adds to each process's start and memory.

The walk over routes in `access_test.cpp` tries token files and tickets. Named tokens are walked only over the wire messages.
