# One gateway's slow clock undid sign-outs, and let expired tokens work

**Found by** a model tester, on real processes. It came with [an earlier fix](own-clock-in-the-catalog.md).

**How it showed.** One gateway was nine days slow and another was down. A confirmed sign-out or `revoke --all-sessions` was undone by the next change. A restarted publisher accepted an expired token,
a new token of seven days never worked, and audit lines were nine days old.

**Cause.** A process that hears two clocks of three knows only that the time lies between them. Everything about users went by the lower bound.

**Fix.** Each use takes the bound that is safe for it.

| Use | Time |
|---|---|
| Whether a credential has expired | It is valid if it outlasts the upper bound, and refused from the lower. Between them it gets 503. |
| How long an ending is kept | The upper. The one ending of everyone's sessions, which a restore writes too, is kept for good. |
| A new session's end | The lower. One that might have ended already is not begun. |
| A new token's end | `tokens create` waits until the bounds are within a minute, and otherwise fails and says why. |
| An audit line | The machine's own clock, moved within the bounds |

**Cost.** While one clock is wrong and another gateway is down, no token can be made. A node that starts then cannot check credentials that expire between the two clocks.
[A later fix](no-sign-in-between-two-clocks.md) removed most of that cost.

**A second tester** found that those refusals blamed the network, and that an owner's second change got 429 there. They now name the clocks, and an allowance is never counted from before it was written.
By reading, a gateway still tells an open link whose token ends in that span that it has expired.

**Tests.** `Users.OneSlowClockLetsNoExpiredSessionWorkAndUndoesNoSignOut`. The commands were checked only with the tester's scripts.
