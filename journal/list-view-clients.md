# List views on the screen, the command line and Python

The API's `PUT` gives a whole definition, but people change one thing, and they bring lists from spreadsheets, mails and programs.

## A change keeps the rest

| Option | Verdict |
|---|---|
| Send back what `GET` gave | It pins the threshold and window that the view had only inherited. |
| A `PATCH` in the publisher | One more request to secure and to make repeatable, for what `If-Match` already allows. |
| Read, leave out `inherited`, amend, `PUT` with `If-Match`, and start again on 412 | Chosen, in all three clients. |

The editor sends the difference between the form as it opened and as it is saved, with symbols and shares as additions and
removals. So a colleague's change in between survives. An emerging view stores its defaults as numbers, and turning `emerging` off
would have pinned them: the publisher now lists them as inherited too. The price is that a value that a user named, and that equals the
default of the view's kind, counts as inherited.

`--unshare user:ann` also takes back `manage:user:ann`. Removing only the exact text would have left her the stronger right.

## Reading a list

Three parsers, one for each language, pass the same cases in `tests/traces/lists`. Parsing in the publisher would have been one, but a pasted table of
positions would then leave the browser with its values.

- Spaces cannot always separate: `BRK B` and `XOM US Equity` are symbols. They do only where the list would otherwise be one symbol.
- "A first row in small letters is a heading" would drop `TpC` without a word. Headings come from a list of words instead, and `Sym`, `Code` and `Ric` do not
  count in capitals. An unknown heading stays in the list, and is reported as an unknown symbol.
- A table without a heading whose symbols are all figures (`7203,1000`) cannot be told from a list. Its values show as unknown symbols, on the screen before saving.

## Traps

- The screen took every 409 for another cluster, and would have restarted at "name taken".
- A result has its view's name, not its id. The screen asked for charts by that name, which for a shared view is the user's own view or none.
- A list view has no searchers, which the screen and `watch` reported as a fault.
- `SystemEnv::run()` returned at once if the run before had ended with no work left. The first retry of a request met that.
- A drop carries `If-Match`, or a copy that a paused publisher takes later would drop a new view of that name. A late copy of a creation can still bring back a view that was dropped in between.
- A connection with many views has one heartbeat. Each view's tracker must count the others' messages as signs of life, and only a publisher that is stale in all is left.

`watch` opens two connections for each view, since a terminal follows few. Python shares them.

The manual's pictures lack the Lists button.
