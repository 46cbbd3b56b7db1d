# A rule on every book saw a new book late, and missed a version at a failover

**Found by** a model that tested release 0.8.0.

**How it showed.** With 96 such rules a new book waited up to 10 s. On a list view, a killed publisher's books missed one version.

**Cause.** Each rule went over all books in turn, ten rules a second. A list's results were dropped as far as a publisher's own shards had come.

**Fix.** A new or newly shared book is added to the rules as its change arrives. A rule goes over all books only when its owner's rights change. The
results of a list that such a rule watches are kept until every shard has passed them.

**Tests.** `Rules.OnEveryBookCheckANewOneFromItsFirstVersion` and `Rules.OnEveryBookOfAListMissNoVersionAsAPublisherFails`.
