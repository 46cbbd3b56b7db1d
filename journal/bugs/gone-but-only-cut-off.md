# What was called gone, or was unknown, was only cut off

**Found by** testers (models) of earlier releases, and on record as K4 and K1. **Partly open.**

## A gateway

One gateway that is wrongly called gone loses nothing: it counts as one lost disk. The loss needs both partners of a [pledge](../pledges.md) called gone, and the third starting on an old or empty disk where it hears only those two. They vouch for it, and the three acknowledge quotes beside the real log.

**No rule prevents that for free.** For the old pair and the third, that run is the same, message for message, as one in which the other zone is away and the third has lost its disk. The log is promised to go on in the second. These were weighed:

| Way | Against |
|---|---|
| Partners vouch only for a while after they last had a majority, and `--gone` waits that long | A restart that takes longer then stops the log until the zone is back. A frozen pair's clocks need not show the wait. |
| Partners vouch for no empty disk and no copy | It gives up that promise, and a snapshot still gets through. |
| The third stores its pledge, and `--gone` refuses its two partners | A dead pair is what `--gone` is for. |

**Fix, of the silence.** The pair knows what it has committed. Once either hears that it was replaced, it shows the present gateways where its log ends, and they [note the loss](old-copy-ran-without-a-restore.md). So does the third when it sets its files aside. The quotes stay in those folders, from which a drill can export them.

**Test.** `tests/bugs/test_gone_gateway.py` requires that `status` tells. It is still expected to fail for the loss itself.

## A site

A site opens new lines without the main log, and `--gone` frees the names of one that is dead. To the main log the two look the same, as does a site that neither its backup nor its file knows. To register each line first would end the site's independence, and to wait for every listed site [was tried](line-in-two-logs.md), and waits for ever for one that never ran.

**Fix, of the answer.** The same price twice changes no window, so the doubling showed only in `export quotes`. An earlier entry held that no copy can be dropped, since neither log knows where the second producer began. But a reader of both can tell: each quote is printed as often as the log that has it most often does.
The export still exits with 1, since quotes that were stamped anew differ. The main log's `status` names the line as soon as the site is back.

**Cost.** About 40 bytes of memory for each quote of such a line, up to 24 million, and one more query of each log.

**Tests.** `tests/bugs/test_gone_site.py` requires both. It and two of `StaleOwners` are still expected to fail, since two logs store the line.
