# History that outlives its quotes

Real times are from a 32-core VM that other jobs kept at a load of 11 to 40, with every replica on one
virtual disk (ext4, mounted with `discard`).

## The problem

Release 0.2.0 had one retention, which deleted whole segments. The demo's links died after eight minutes,
and a year of results at the desk tier needed a disk for a year of quotes. One 14-minute run of the demo
shows how lopsided that is:

| For each second, 4,000 instruments | In a segment | As history, zstd level 3 | At level 19 |
|---|---|---|---|
| Everything | 2.06 MB | | |
| The step | 10,058 bytes | 8,339 | 8,264 |
| The default view's result | 8,726 | 978 | 780 |
| The neutral view's result | 4,554 | 506 | 442 |

So history is a 210th of the log. Results shrink ninefold, because neighbours list nearly the same names. Of
a step, 7,558 bytes are the returns, which are close to noise, and 944 are the trail. Level 19 would save
3%, so level 3 stays. A coder made for returns was not tried.

## Options

They were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Rewrite a segment in place without its quotes' payloads, as a new format | A refill goes through Raft, which would have to carry a stub for each entry: about 450 a second, or 14 billion a year. Every path that ships or applies would need a guard against stubs. And a segment lasts 33 s at the desk tier, so a year is a million files, where start-up takes 9 to 18 s for 100,000. |
| Write steps and results twice from the start, to a second store | Each commit would wait for, or be ahead of, a second sync. Old logs would need a migration. |
| Let publishers keep history | Only gateways store anything, and repair, scrubbing and backup would be needed twice. |
| Move the marked entries of the oldest segment to a history file, then delete the segment | Chosen. |

The Raft log is then exactly what it was under retention: a suffix with a checkpoint. Only a read of one stream
looks into the history, so a thinned entry cannot be shipped or applied. No old file changes, so there is no
migration: setting the limit on a folder of 0.2.0 simply starts thinning.

## Decisions within it

- **A file grows by being rewritten.** Each thinning copies the last file's compressed pieces and adds its own,
  up to 8 MiB or an hour. That makes about 40,000 files a year at the desk tier, and rewrites 4 MiB on average
  for each 64 MiB segment. Appending would write less, but readers would meet changing files and start-up a
  torn tail. After a crash the old file lies beside the new one, and the names show which to remove.
- **Peers exchange ranges of entries, not files.** Gateways cut segments at different places and thin at
  different times, so their files never match. A peer answers from history, segments or memory alike. One
  mechanism serves a damaged file, a hole, and a wiped disk.
- **A reset keeps the history.** A gateway that was down for longer than quotes are kept fetches only the hole.
- **Thinning never waits for a repair.** A lone gateway with one bad block would otherwise fill its disk. The
  entry becomes a hole of one, which reads report as an error and any peer can fill. A file that the system will
  not read at all is given ten minutes, as that may pass.
- **Copying history does not hold the gate shut.** A year is 310 GB, and the log should not be a voter short for
  that long. But an operator who replaces the next gateway too early could lose history, so the gateway is not
  `ready` until it has all that its peers offer. Silence from a peer does not count as an answer.
- **Damage that no peer can repair.** If the others have thinned a segment that is damaged here, its quotes are
  gone, and this gateway cannot ship past them. My first idea was to thin up to the damage at once. On a gateway
  that is meant to keep 30 days while the others keep one, a flipped bit would then delete 29. It leaves the lead
  to another instead.
- **The keys begin with `retention_quote_`.** With `quote_retention_bytes`, a script that replaces
  `retention_bytes = 0` would have set both.

## Thinning did disturb commits

I expected it to be invisible, since it reads a 200th of the bytes and writes on a lane of its own.
`bench_log --fill 0.3 --seconds 20`, at 25 MB/s:

| | Commit p99 in each run, ms |
|---|---|
| Nothing deleted | 6.9, 10.2, 5.4, 5.6 |
| Thinning | 23.6, 28.0, 30.9, 27.4 |
| Plain deletion, as in 0.2.0 | 29.2, 33.2 |
| Thinning, with the segment freed 2 MiB at a time | 8.5, 7.7 |

Plain deletion was as bad, so the cost lay in freeing 64 MiB at once, and had been there all along. A removed
file is now shrunk in steps after its name is gone. That would destroy a backup made with hard links, so a file
that has another name is left alone. No other step size or file system was tried.

## Readers

- `replay` asked whether quotes had been dropped, and then read them, and retention could move in between. The
  first page of records now says where it starts. A replay that thinning overtakes later goes on from the seals,
  after its 5 s of patience. One that deletion overtakes fails, rather than leave versions out.
- After a lone gateway has lost entries, a symbol's number may have changed hands unseen. I first made
  `export quotes` fail at the hole. But a fault test rightly uses the quotes after it, and the failure would
  have lasted as long as the log. The export now asks for the names again after the hole, and fails only if the
  seals that would tell them are lost as well.
- A file's quotes are stored far ahead of their seals. So "dropped up to version N" was not the whole truth, and
  a test that stalled a replay at its 40th version found it already past the first segment. For the same
  reason the first segment may hold no seal at all, which made a test of deletion fail now and then. I first
  blamed a race with retention.

## Tests

A lone replica loses power before each disk call of a thinning in turn, over a hundred in all. The random fault
runs have a second form in which each replica thins at another point. Seeds 1 to 40 and 100 to 999 passed with
three replicas and with five. They harm a disk only while no other replica is copying history.

## Not done

- A reset discards whole segments without thinning them first, and fetches their steps and results again. Until
  then there is one copy fewer.
- History is copied oldest first, one range at a time, with no limit on its rate. A year's copy was not timed,
  nor a start-up with a year of files.
- The quotes of the newest window are never thinned, which matters with daily steps over a feed of ticks.
- A lone gateway with a damaged chunk loses one stream of that piece, where a segment would lose one entry.
