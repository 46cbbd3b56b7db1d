# A site that started empty at the upgrade was taken for the site

**Found by** a model that tested the operator's commands.

**How it showed.** A plain `up` started the gateways of a site that `up --only` had run under 0.4.0, on empty folders. All was
`ready`, its quotes were missing from exports, and its real disks were then refused.

**Cause.** The main log of 0.4.0 knows no identity of a site, and took the first that it heard.

**Fix.** It takes none from a log without parts if it has had parts of that site, until the site is retired. The empty site shows
`not linked`, says why, and takes no quotes.

`export quotes` still read the empty log and exited with 0. A site's summary now says why it is not linked, and the export repeats that and exits with 1.

**Test.** `tests/operations/test_upgraded_site.py`.

**Cost.** A site that is restored at the upgrade to before its first seal needs `retire` too.

**Not done.** That `up` still starts the gateways: it cannot tell this from a site that has just been added for it to run.
