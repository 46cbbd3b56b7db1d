# A thinned main log gave a site's late quotes false versions

**Found by.** A model that checked a record.

**How it showed.** `export quotes` said that windows held quotes which they lacked.

**Cause.** Without the main log's record of a part, the export assumed that it had been in time.

**Fix.** The version is then left empty.

**Test.** `tests/unit/replay/site_versions_test.cpp`.

**Cost.** Quotes that a site keeps for longer than the main log does have no version.
