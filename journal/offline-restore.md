# A restore is an offline job

Session 1.

## The problem

Up to 0.7.0 `gateways found` restored a log from the folders of running gateways. It planned from their reports, before any entry had been
joined. The furthest gateway then fetched what it lacked from the others, while the gate held them back and elections went on around it.
A model's review counted 45 bugs in restores and founding since 0.6.0, more than in any other mechanism. Four known issues were left:

- A loss was reported, and the cursors voided, even if the folders had every entry between them.
- A gateway was `ready` before it was repaired, so a copy of it was no backup.
- Quotes could be left out with only a report afterwards.
- A later `found` reported an old restore again, since "just restored" meant "not restarted since".

The archive had brought a second way, `comove restore`, which still ended in that command.

## The decision

`comove restore` reads an archive or stopped folders, writes `NAME.new` with the new identity, and renames it. It writes nothing to its sources.
The new folder has no damage: a barrier stands for each lost entry. `found` only tells gateways of a log, which at most one of them has entries of.

This deleted the rebuilder and its two messages, the cutting of segments at start-up, a single gateway's bridging of gaps, nine fields of a gateway's report,
and the planner's search for half-made restores. It did not shrink the source: about 1,240 lines went and 1,790 came, some of them moved. The review had hoped for 350 fewer.
The new code does more. It joins history files and shelves, checks that the folders are of one history, and reads past a damaged table.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| May `found` still take an old folder? | Refusing every folder that `restore` has not made is the simpler rule. But a cluster that has lost two disks of three would then need room for a second copy of its log, and so would a single gateway that grows to three. | It takes one sound folder, and only gives it a new identity. The simulator checks that it never accepts a folder in which `restore` finds a loss. |
| And `found --restore`, for sound copies that already run? | It is safe in any order if the log has a leader. But a command that ends halfway leaves two identities, and nothing tells that from an old copy beside a restored log. That was the cause of the search that is now deleted. | It refuses, and names the new command. |
| What is left of a lost entry? | 0.7.0 left the damaged segment, and recorded the hole. Followers then started after it, and kept the rest on their shelves, and `status` showed damage for good. | A barrier of about 30 bytes. A file that turns up later cannot be put back, so the loss needs `--accept-loss`. |
| Copy or link sound files? | Hard links need no room, but the backup and the new log would share their sectors. Each entry has to be read anyway. | Copy. |
| Check first, and then write? | That reads a long log twice. | One pass. A refusal deletes the draft. |
| Folders of two histories? | 0.7.0 took the furthest, and dropped what did not fit its eras. | Refuse. The operator knows which is wanted. |
| How does a drill keep to itself? | Editing the checkpoint misses a destination or an archive that was set after it, and a replay from the start would undo the edit. | The lineage records the use, and the first leader changes the catalog. Until then no gateway uploads, and nobody is shown the catalog. |
| An old folder that `found` meets at other addresses? | The first draft refused it, which broke a documented procedure. | It is treated as a possible drill. At the old addresses it can only be the successor, and silencing its alerts there would do harm. |

## What went wrong

- A shelved copy is named with the term of its first entry, and not of the one before. A joined log took that for its origin, and every follower then saw its leader contradict entry 1. The random holes found this in 19 of 24 seeds.
- An empty gateway that had heard of a lossy log was taken for a folder without its checkpoint.
- One expectation was too modest. An older folder's last entry was thought impossible to prove when a later term follows it. Its own checkpoint proves it.

## What it does not close

A folder that 0.4.0 or earlier last ran can still be started as it is, so that upgrades from those releases need no restore. Two histories of that time have the same terms. `restore` compares their
entries and refuses, but running gateways can only compare the last one.
