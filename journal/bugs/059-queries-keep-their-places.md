# 24 lookups end a publisher's history

**Found by** a model tester that checked a record of clients' requests.

**How it showed.** After 24 lookups of the newest version with `or_earlier`, every gateway called the publisher busy.

**Cause.** A query that was answered at once gave its place back before it had been stored, and was stored afterwards.

**Fix.** The place is taken before the query begins, so the reply frees it on every path.

**Test.** `Queries.ThatAreAnsweredAtOnceGiveTheirPlacesBack`.
