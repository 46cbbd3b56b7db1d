# A line belongs to one log for life

## The problem

In 0.5.0 a line followed its producer's cluster file, and the logs handed its cursor over among themselves. They waited 0.5 to 5 s for
each other, went on with partial answers, and settled rivals by wall clocks. That is an election without a quorum. Four known issues came of it:
rows stored twice after a move during a cut, lost rows called stored after a restore of a log that the line had left, the same after damage, and a line
that no result named in mid-move. [The earlier attempts](bugs/A08-moved-line-stored-again.md) each closed some cases and left others.

Nothing is handed over now. What remained to choose was how a log knows that a name is not its own.

## Options

Only the last was built. The others were rejected on paper.

| Option | For | Against |
|---|---|---|
| The site is part of the name, as `tokyo/tse` | No log needs to know of another's lines | Every producer at a site changes its command, and results, declared lines and alerts change their names. An old command would store its file again unless the patterns stay to refuse it. |
| Each log goes by its own cluster file | No protocol | `sites add` restarts no node, so the main log's file lacks the site. The site would take a line of the main log for new. |
| The main log grants each new name | Simple, and exact | A site that is cut off could open no new line, which is half of why it exists. |
| The refusing log sends the client on to the owner | Old commands work after `sites add` | Both clients would have to change logs in mid-call. It can be added to the refusal later. |
| **Logs divide the names ahead of use** | Names and files stay. Opening a line asks nobody. | One message and one record. A site waits for any other whose entries overlap its own. |

`sites/line_owners.hpp` has the three steps. No clock or timeout is in them: each log answers from its committed ledger, so every run either is in its
answer or obeys the claim.

## Details that were not obvious

- A site lists only its 64 lines to the main log. So it must itself name those that it has had and would no longer take, from its shelf of cursors too.
- Two sites that list `*` each need the other's answer. So the main log always passes on the entries, and withholds only its consent.
- The main log never withdraws its consent ([a site gives it up](bugs/line-in-two-logs.md)), or adding a site would stop new lines at every other until the newcomer had answered.
- A retired site may return, so it keeps its entries. At first it lost `*`, or the main log could never have opened a line again, and other sites stopped waiting for it.
  A line that it had opened behind its cut was then stored twice. "Not waited for" and "never back" are two statements, so the second is now `retire --gone`.
  Inferring it from a cluster file that lacks the site would not do: after `sites add`, the main log's file lacks it too. A site also counts the
  sharers of an entry, so a file that has dropped one of three does not take over its turns.
- `retire` opens a run, so it is refused like any producer. Otherwise retiring a declared line in the wrong log would bind it there.

## A line that 0.5.0 had moved

Its bookmark came with it, and stands for rows in a log that nobody asks any more. After that log was lost, `feed` called them "stored before".
Refusing such a bookmark would stop every growing file at the upgrade, and asking the old log would bring back the protocol that was deleted. 0.5.0's own mark of a move was
cleared at each `retire` of a site, so it cannot tell which lines moved. So in a cluster with sites, the rows of any bookmark from before 0.6.0 count as left out.
They are neither sent again nor vouched for. Rows after it are vouched for as usual.

## Left out of one more version

A site that had missed one close of a long step was sometimes left out of the next, on busy machines only. Its last part is a step old, so it counts as
timely only by its pulses. A pulse that left between the site's seal and the commit of that seal's part was "not current", and was taken to say "not
timely". The main log then sealed at once, milliseconds before the part. Such a pulse now says nothing about that.

## A deposed leader's word

A site's leader that wakes from a pause still sent pulses with the present time, saying that all its lines had ended. The main log took them for the
site's word. Terms in pulses would not do, since the main log may not have heard the successor. A pulse now waits for a majority to confirm its sender, and
bears the time at which it asked. That adds one round trip within the site.

## An idle line after its backlog

The age of a backlog's last quote was taken for the line's lag, so the idle line never passed the present. A delayed feed looks the same until it has
quoted twice at the pace of the clock. The age is therefore forgotten only after 4 s of idling, and only beside a timely line, whose windows would not
have waited for a delayed feed anyway. Forgetting it at once would have left a delayed feed unnamed in all the versions that are sealed when its backlog ends.

That left a delayed feed with bars every 8 s unnamed in five results. A longer wait, or one by the backlog's own gaps, only moves the border: one old bar and then
silence is the same in both cases. So the result now claims only what is known. The line is not waited for and not missing, but it is overdue until it quotes in time, sends a heartbeat or falls silent.

## A seal inside the grace

A fault run reported a seal 2.8 ms after its close, with a grace of 5 ms, that did not name the probe. The probe sends each stamp as a heartbeat, and its tick
at +1.7 ms had passed the version. The checker knew only of quotes. It never showed before because ticks are timed for +6 ms, and this one was the late tick of -14 ms.
