# `dropped_through` told when others had alerts

**Found by** a model that tested release 0.8.0.

**How it showed.** Once the cluster had given up some alerts, the field plus 30 days was the id, and so the time, of anybody's newest.

**Cause.** It was worked out from the cluster's last id.

**Fix.** It is a midnight, or lies just before one of the owner's own alerts.

**Tests.** `Alerts.OfOneOwnerOutlastAnothersFlood`.

**Cost.** An owner's alerts are kept for up to a day longer.
