# The last runs of 0.8.0 on 15 machines

Session 4. The developer was a model.

**The questions,** written before any machine was borrowed.

1. The leader's loop now does less for reads, trades and checkpoints. On one machine that saves processor time. Does it shorten the commit where five gateways are 3 ms apart, and do the seals at whole tens of seconds still come late?
2. What does the release measure against each goal of the firm and of the broker, with a slow machine, a lost machine, a lost zone and a crash?

One machine cannot answer either: the broker needs 73 cores, and the commit's time depends on the network between machines.
