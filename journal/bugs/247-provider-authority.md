# The system's authorities vouched for the provider beside `authority`

**Found by** a model that tested real processes. It put the provider's certificate into the system's folder.

**Cause.** libcurl keeps its built-in folder of authorities when it is given a file.

**Fix.** The folder is unset. Nearby: a plain-HTTP issuer on loopback no longer goes through a proxy from the environment, which would have read the client's secret.

**Test.** `test_with_an_authority_the_systems_do_not_count`.

**Cost.** A provider that only the system trusted now needs the right `authority`, or none.
