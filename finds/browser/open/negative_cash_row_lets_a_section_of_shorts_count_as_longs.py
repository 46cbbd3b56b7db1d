"""A short still counts as a long with no question, in a file that `comove books` refuses, if the file has a negative Cash or Total row.

Promise: H7, and the changelog ("asks what marks a short whenever `comove books` would"); bugs.md, part 5, item 1.
Trigger: Monday's template is confirmed while its section "Borrowed" (or Liabilities, Leerverkäufe) is empty. Tuesday's has a row there. Both have `Cash,-12`.
Cause: web/public/positions/columns.js. mayHideShorts() rightly ignores the cash row and reopens "side", but propose() asks only if
hasUnusedParts(), whose own isSigned counts it. So the reopened role is answered with the sign at once. 0.8.0 has it too.
With the argument "control" the cash is positive.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
page = browser(cluster)
form = "Ticker,Market Value\nOwned,\nA0,1250\n{}Borrowed,\n{}Cash," + ("12\n" if CONTROL else "-12\n")
on_screen(page, form.format("B0,510\n", ""), confirm=True)
asked, net = on_screen(page, tuesday := form.format("", "B0,510\n"))
verdict(not asked, f"the net is +740; the screen shows {net} and asks {asked}; the command gives {by_command(tuesday)}")
