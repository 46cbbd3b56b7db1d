# Founding the log

This corrects [membership](membership.md), whose rules for changes all stand. Its second half, from
[One empty disk](#one-empty-disk), is of the release after 0.4.0.

## The problem

Release 0.3.0 stored a roster only from the first change on. Until then each gateway's own cluster file said
who votes. We had been pleased with that: nothing to migrate, and nothing new on the disk of a cluster that
is never changed. But `gateways replace` rewrites the file *before* it changes the log, and then waits for the
newcomer, for as long as the operator likes. A gateway that restarted in that time took the new file for the
truth. Our one guard compared the *number* of founders, which a replacement leaves the same.

With five gateways, three restarted with the new file and let the newcomer in as a wiped gateway-2. The old
gateway-2 was still a voter to the other two. A partition then gave each side three of five, both
acknowledged, and one side's quotes were lost. With fewer restarts the gateway merely stayed at `no quorum`.

The tests missed it for two reasons. The simulated operator handed out files only after a change had ended,
and it asked for the seat within 40 ms, so the dangerous time hardly existed.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Rewrite the file after the change | The newcomer needs the new file to start, and operators edit files by hand. |
| Compare the whole list when gateways meet, and nothing more | Safe while the processes run, but a gateway that restarts with the new file is shut out, so the change stops. |
| The first leader logs the roster as its first entry | The obvious one. But that leader is itself elected by the files. Between its election and the commit we needed rules for a roster that is in some logs and not others, for one that is overwritten, and for a command that must wait until enough disks have it. And when one gateway grows to three, the first could restart with its old file just before the entry reached its disk, and be a majority alone. |
| Store the file's list at first start | A mistyped file would bind for good, and an empty disk with the new file would bring a second list. |
| Store the list once all founders have answered | The gateway that is to be replaced can be the only one to store it, while the others restart and found a second list. It then spreads the first. |
| An identity for each disk, in place of name and address | A wiped gateway would need a logged change to come back, which a cluster that has lost its quorum cannot make. |
| **Agree on the list unanimously, in two steps, before Raft starts** | Chosen. Raft never runs on a file's word, so none of its rules changed. |

Unanimity costs nothing here. After a start of the whole cluster [the gate](rejoin-gate.md) already waits for
every gateway, and both a new log and an upgrade from 0.3.0 are such starts.

## The design

A gateway is *proposed*, *promised* or *founded*. The first two link only to gateways with the very same list.
When all on the list have answered, it stores the list in its `vote` file. When all say that they have stored
it, the list is the roster, with serial 0. A roster heard from a peer makes it founded at once.

1. **Nobody votes, stands or takes an entry before it is founded.** `Member` asserts this after every event.
2. **When anybody is founded, every founder has had the same list on its disk.**
3. **A gateway with a list on its disk does not heed its file,** except for its own address.
4. **Only agreed rosters spread.** A promise is never passed on.

By 2 and 3, a second list that shares gateways with the first can be founded only if all the shared ones lose
their disks. A replacement shares all but one, and growth shares all three, which is more than the log
survives anyway. An empty disk with either file hears the roster before any other message, by the rule that
links already had. Data of 0.3.0 needs no code of its own: it is a disk with entries and no list.

A first start takes two more polls and two more syncs, and no later start does.

### One exception

`up --port`, and a backup restored on other machines, had always worked by the file alone. So a roster that was
never changed is set aside if the file has *no* gateway at its old address, and the log is founded again. No
command writes such a file, and no process can be on both lists. The old roster stays on the disk until the new
promise, so one start with a wrong file erases nothing. We first meant to have `up` edit the `vote` files
instead, which would not have helped a restore.

We also thought of letting all gateways of a new list outvote the roster when just one address differs, as
editing the file used to do. It is probably as safe as `--gone`, but it is a second source of membership, which
is what had just lost data. That procedure now needs the command.

### The command

- **A dead gateway loses its seat before the command waits.** Otherwise, of three, a restart of either survivor
  during the wait would wait for the dead one for ever. With the old files that case had worked by accident. A
  gateway that runs keeps its seat until the newcomer answers, since giving it up costs a vote.
- **`--gone` had taken silence for success.** It ended with "the log also needs" any gateway that did not answer,
  even if none did. Reports now say whether the roster is on the disk. The command ends when the newcomer is
  ready and a majority has stored the change, or else when every gateway that has answered it at all has.

## Evidence

`MixedFiles` in `tests/sim/log` takes each change (replace a live gateway, a dead one, a stand-in, growth), each of
five steps, and every subset of founders that can have the new file, with and without a wiped disk. It restarts
all founders, parts them, feeds both sides, and requires the change to end: 640 schedules. The random
operator now waits up to 4 s before it asks, and restarts machines with any file that ever listed them.

For sabotage, the harness writes the file's list into the `vote` file at each start, which is 0.3.0's behaviour.
The schedules then show two histories. The random faults found a committed entry without a majority in about a
quarter of 400 seeds, within their first 6 s.

On real processes, five of the nine tests in `test_mixed_files.py` fail with 0.3.0's program. The `changes` campaign fails with a
build that obeys its file, at the first gateway that never rejoins.

A first sweep of 20,000 seeds lost nothing, and found one fault. A leader that had been deposed without knowing it was asked for
the fifth seat, had not heard of the fourth, and refused, which would have ended `gateways add`. It now says that it is waiting.
Then `scripts/simulate --changes 200000 219999` passed, with each seed run from three replicas and from five.

## What went wrong

- **The first two versions of the schedules did not split the sabotaged log.** One parted the gateways exactly
  by their files. The split needs a gateway with the *new* file on the old side, since the newcomer's gate takes
  three witnesses and only two may go with it. The other restarted the old gateway last, where it stayed gated.
  Without the sabotage test we would have kept schedules that prove little.
- **Founding moved every seed, and two unrelated faults fell out.** Two followers that stood in the same tick
  granted each other's pre-votes and split the vote, twice running, and commits stopped for 454 ms. The
  tie-break of a [hurried election](failover.md) now applies to any two that stand within 5 ms. The other was
  an oracle that lacked a new rule.
- **The random operator changed logs that were not yet founded,** and three seeds of 40 stopped with mixed files.
  That is the design: the real command needs a leader first, and the simulated one now does too.

## Not done

- A founding that is cut short, after which the files are edited, leaves some gateways promised to the old list.
  They need the old file again, or `replace --gone`.
- Of three gateways, if the one being replaced dies *during* the wait and another restarts, `--gone` is needed, as
  after any restart while a gateway is down.

# One empty disk

## The problem

0.4.0 left this knowingly: a single gateway with an empty disk started a new log, having nobody to ask. Grow one
gateway to three, wipe the first, and start it with its old file. It leads, and acknowledges. When the others reach
it, it learns their roster and rejoins. Raft knows entries only by term and index, so it either overwrites the
acknowledged quotes or keeps them beside the others' different ones. With 0.4.0's program, `test_founding.py` reads back
`ALONE, GROWN, AFTER`, where `WIPED` was acknowledged too.

There are two causes. Founding needed no decision, and nothing told two logs of one cluster file apart.

## Who may found

All but the last were dropped on paper.

| Option | Why not |
|---|---|
| A mark in the cluster file, or a token beside it that founding uses up | The old file is the fault, and copies of a folder keep the token. |
| `node --found`, `up --found` | It ends up in a service's command line, and is then there after the wipe. |
| Wait a while for peers to call | A partition outlasts any wait. |
| `plan` writes the gateway's first folder | It runs on another machine, and does not know the folder. |
| **`comove gateways found`, sent to the running gateway** | Chosen. It leaves nothing behind, and works for `up`, `node` and sites alike. |

It founds one log a call. Founding every waiting log would let the addition of a site re-found a wiped main log.
`up --data` lays out three gateways, so it needs nothing.

## The identity

It is in the roster, which already reaches the disk before any entry and a link before any other message. As an
entry of the log it would have left a time without one, in which the first leader is elected.

- **Founders name the same log before anybody is founded.** That is the one which a disk holds, or else the first
  founder's boot number. Taking that number without the last round splits them if the first founder restarts in between.
  It costs one more poll at a first start.
- **An upgraded log's identity is a hash of the cluster's id.** Each gateway works it out alone, and takes a roster without
  one to mean it, so a rolling upgrade needs no agreement. An upgraded *single* gateway draws one, since it may be the
  second log that 0.4.0 founded.
- **A single gateway also draws a number at each start,** and growth keeps the last. Otherwise a backup from before the
  growth could run on alone and be joined under the same identity. Comparing positions cannot tell: both branches use the
  same terms. A new identity at growth would have made a site look wiped.
- **Callers are told by a keepalive that goes ahead of everything else,** and `GatewayDialers` checks it, which covers
  followers, queries, producers and a site's link at once. A gateway tells it only once past the gate. Otherwise a stray
  folder, which serves nothing, could be the first that a new producer hears, and turn it against the real log.
  Clocks are exempt, as a gateway's own clock would otherwise refuse the log that it later founds.
- **The roster has a second copy.** With `vote` alone, one flipped bit made entries of an unknown log.

## What went wrong

- We first took entries without a readable record for an earlier release's, which would have shut a damaged disk out of its
  own log. The random faults damage both copies at once, so `vote` now says which kind of release wrote it.
- A producer refused the new log but never ended: the test for the reason looked at its start, and `LeaderLink` puts an address there.
- Founding moved every seed again, and two faults of the product fell out. A surge that began late in a second counted as
  the usual load, so patience stayed short and a 60 ms pause cost an election. And a follower that forwarded to a leader
  which had yet to commit its first entry gave up, for a wait of 424 ms against a bound of 100. Our first guess for that
  one, a stale leader in the status, changed nothing. A trace of the messages showed it at once.
- Three tests leaned on their seeds. One assumed that a graph never comes before its step, and failed 11 of 60 seeds without
  our change. In one, a checkpoint outlived the entries of lying disks, and its gateway aborted before the checker ran. In
  one, a twin ran a quote past the expected end.
- One founder can conclude alone. In seed 118116 it was wiped before it told anybody, the first founder restarted and drew another
  number, and the log was founded again. A backup of the wiped disk then held "another log" with nothing in it, and after one more
  restart every gate waited for it. Now a disk with no entry and no vote keeps only the list at a start, as a promise. That is
  the disk of a moment earlier, and no caller has heard its identity. Storing the drawn number with the promise only moves the
  fault to a backup of the first founder.
- libraft requires a submitted entry's `batch` to be set, though it never reads it. Debian's build has no assertions, so
  sanitized builds now compile its source. The simulators tripped no other.

## Evidence

`GrownFromOne` in `tests/sim/cluster` grows a whole cluster from one gateway, and wipes the first three times among random faults,
with its old file, out of the others' reach, and fed by a producer with the old file. Every acknowledgement is compared
with the log. Its sabotage founds the wiped gateway, and the checker reports lost quotes. `identity_test.cpp` in `tests/sim/log` has
disks of another log, and 300 foundings among crashes and wipes.

## A backup from before the growth

Started with the file of that time, it leads until a peer reaches it. Take two histories. In one, a single gateway is stopped and started again. In the other it is stopped, copied and grown, and the copy
is started with the old file, out of the others' reach, for a producer with the old file. The gateway and the producer have the same disks, files and messages in both, so they act alike. Either
both acknowledge, or no single gateway ever restarts by itself.

| Option | Against |
|---|---|
| `gateways found` at every start | A power cut then needs an operator, who would put the command in the service file. |
| Store the folder's inode, and ask when it differs | It misses snapshots of a disk, stops every move of a folder, and the operator who restores would give the command anyway. |
| No growth from one | Users would export and feed again, and lose their results. |
| **Whoever knows better refuses it, and its quotes stay within reach** | The manual must assume that a restore uses the present file. |

Callers that know of three gateways refuse it, whether from their file or from a roster. Once a peer reaches it, it stops for good. Its status then said to empty the folder, which held the only
copy of acknowledged quotes, and a gateway without a quorum exports nothing. It now says how to save them: started on another port, where no peer or producer dials, it leads alone and can be exported.
That is the rule for a log that has moved, which applies only to a roster that was never changed, so the stopped gateway stores the one that it heard as unchanged.

## Not done

- Entries that have lost both `vote` and `roster` are taken for the peers' log, and a single gateway goes on with them.
- Two logs that 0.4.0 had already split are told apart only if the lone one is upgraded with its lone file.
- A follower's or producer's knowledge lasts as long as its process.
- A backup of a founder that had passed its gate, while no other had synced the roster, is still refused if the log was founded again.
