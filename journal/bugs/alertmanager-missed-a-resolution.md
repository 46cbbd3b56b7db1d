# Alertmanager missed a resolution if its clock was behind

**Found by** a model that tested release 0.8.0.

**How it showed.** With its clock 20 ms behind, an ended alert fired on for ten minutes. So did one that ended as its sender died.

**Cause.** The end was the cluster's present, and was sent once. To Alertmanager that was still to come, so it kept the later end that it had.

**Fix.** An end is dated 30 s back, and repeated for five minutes. A new sender also resolves what has ended in the last ten.

**Tests.** `AnEndedAlert.IsResolvedInThePastAndAgainForAWhile` in `tests/unit/inbox/delivery_test.cpp`.

**Cost.** Each ended alert is posted 27 more times, with the others of its round.
