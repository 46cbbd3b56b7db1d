# An inbox that can be worked through

Session 3. A model that played a head of risk found the inbox useless on a bad day. Opening it marked all alerts as read, in that
browser alone. With 51 rules, each pause of the feed made 102 notices. One rule on all books raised 137 alerts, and no alert led to its book.

## What is stored

| Need | Options | Choice |
|---|---|---|
| A breach's end | Rewrite the alert's page; look in the rule's state; a further record | A record, `ended`. Pages stay as they were sent, webhooks hear of the end, and a rule's state forgets a cause as it rearms. |
| Marks | An entry for each alert; a watermark; runs of ids | Runs, in one entry for each owner. A watermark cannot skip an alert. All 64,000 acknowledged are one run. |
| Bursts | Stamp them as they are recorded; find them as they are read | As they are read. Several publishers record, and one that has just started has not read the last pages. |
| Members | In each alert; looked up in the result; once in each page | Once in each page of 64 alerts. A burst is about a few groups, and a result can expire before its alert. |

`/v1/alerts` stays the stream of what happened, and `/v1/inbox` is the state. A change names `ids` or `through`, and a snooze a time and not a length,
so a repeat changes nothing more.

## One notice for an outage

Rules are checked in 32 shards, so no checker knows all of an owner's rules. Sharding by owner was rejected unbuilt, since one risk team may own most of them.
Checkers still report each rule's interruption. The recorder folds those into one entry for each owner, in the same change, and one publisher tells of it.
With 60 rules and two owners, the simulator counts 4 records for an outage where there were 120, also while the recording publisher is killed or paused.

The first draft let any later interruption join an open notice. A list view that is broken for good would then have hidden every later outage. So a view
leaves the notice as it resumes, and one that is new to it after 30 s is told again.

## A usual close

Hours in the configuration were rejected unbuilt: a wrong calendar is silent, and a learnt one errs by telling. Learning only while rules exist would miss fed history.
So the log is asked, at the stop, what happened at that time on eight earlier days.

**That first asked for results, which was wrong.** The first test with real processes put the next opening 15 s late. A live feed's history is jumped over, so a day on which the
market traded can have no result for hours, and a feed that died at that time would have gone untold. Steps are never skipped, and are used now.

A close excuses only silence, and only until the usual opening. Holidays, half days and changes of the clocks are each told.

## Speed

`bench/alerts/inbox.py`: 64,000 alerts of 200 members for one owner, medians of 7 in ms, on a machine that was overloaded by other work.

| Request | First version | With the memo | 200 alerts |
|---|--:|--:|--:|
| What each screen asks every 2 s | 87 | 26 | 3 |
| A page of 50 | 61 | 13 | 7 |
| Acknowledge one | 62 | 19 | 7 |
| `lasts=true` | 270 | 225 | 10 |
| The report, with 8,000 books | 484 | 494 | 25 |

Most of the time went on matching ends and bursts, which touches three strings of each alert. The memo keeps that for inboxes of 4,096 or more. It came together with
a hash set for a burst's books and with ids kept beside the items, and the three were not timed apart.

All this runs on the thread that also checks rules. `lasts=true` parses a rule's state for each alert, and the report parses the answers that it is made of. That
costs time, but the report then needs no checks of rights of its own. Telling of an outage goes over all rules, which was not timed at 40,000.

## The screen

Screenshots on the 2022 bars showed two faults that no test had. An open book left the ranking one row high, so it now takes the ranking's place. And a `pnl` alert never
showed as lasting, because `lasts()` went by the order of the kinds. Alertmanager would have resolved it after a minute.
