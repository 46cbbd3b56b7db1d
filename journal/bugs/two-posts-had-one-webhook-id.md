# Posts with different alerts had one `webhook-id`

**Found by** a model that tested the clients.

**How it showed.** Two destinations were paths of one receiver, which dropped ids that it had seen, and so lost alerts.

**Cause.** The id named only the post's first and last alert.

**Fix.** It also has a hash of the body.

**Tests.** `AWebhooksPosts.HaveTheSameIdOnlyWithTheSameAlerts`.
