# `plan` put all of a site's gateways into one zone

**Found by.** A model tester of release 0.6.0.

**It showed.** With zones of 7, 4 and 4 machines and `--site`, `plan` said that the cluster would not survive the first zone.

**Cause.** A site got the last three machines of a list that takes the zones in turn. That end is the surplus of the largest zone.

**Fix.** A site takes its machines from as many zones as there are.

**Test.** `tests/unit/cluster/zones_test.cpp`, `SitesAmongThemSurviveTheLossOfOneHoweverUnequalTheyAre`.

**Cost.** A zone's last machine serves both the site and the main log.
