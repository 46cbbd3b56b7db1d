# Two rights differed from their table

**Found by** a model that tested real processes. `operate` alone could not read the trail, and `manage_all_views` read private lists without `create`.

**Cause.** The trail is read on a link that needed `read`. The check for reading borrowed the one for managing, without its right.

**Fix.** `operate` opens that link too, where each query has its own need. `manage_all_views` counts only with `create`.

**Test.** `Users.EachKindOfCredentialMayMakeTheseCallsAndNoOthers`, and `Rights.ManagingAllViewsNeedsTheRightToCreate`.

**Cost.** Whoever read all views without `create` needs that now.
