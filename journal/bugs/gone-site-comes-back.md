# A site that was called gone could share a line with another log

**Found by** a model, from reading. The fix comes from the [shelved work](../shelved-work.md).

**Cause.** `retire site.NAME --gone` frees the site's names. If the site was only cut off, it and another log could both take a line, and the site was taken back with no word.

**Fix.** The main log tells a gone site so. If that has a line which another log has had, it serves no producer or export, and names the line, until it is retired without `--gone`.
Refusing every gone site would shut out harmless ones.

**A first attempt** failed, since pulses from before the cut arrived late and brought the site back unasked. A link that is older than the retirement is now closed.

A model that tested the fix restarted the site's gateways. One that had yet to apply its log saw no shared line, and brought the site back. Now only the site's leader may.
Another restarted them out of reach of the main log, and the site took quotes again. The site now logs that it is gone, with the names that it is told.

**Tests.** `AGoneSiteIsNotTakenBackUnaskedWithALineThatAnotherLogHas` and the two after it, in `tests/sim/sites/owners_test.cpp`.
