# Some sessions and wrong tokens were not audited

**Found by** a model that tested real processes. It tried a wrong token on each path, and used the ticket of `/v1/cluster`.

**Cause.** Sessions began in four places, of which two audited. Refusals were audited where the caller was needed, and so not on paths that do without one.

**Fix.** `Access::begin_session` begins, bounds and audits every session. A request's secrets are audited once, before it is routed. `/metrics` and the ports of all roles audit a wrong token too.

**Test.** `test_wrong_tokens_and_sessions_are_in_the_trail_whatever_their_path`.

**Cost.** A program that polls `/v1/cluster` with a token writes a line each time, up to 120 a minute. A node that refuses a caller links to the gateways.

**Not chosen.** Giving a token no ticket there would be quieter, but the manual offers it, and a browser that refuses cookies needs it.
