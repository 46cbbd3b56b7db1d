"""A row with a negative weight and a positive value counts as a long, unasked, if some row that is no position is negative.

Promise: H7 and K (a file that could be misread is refused); another case of `weights-*.csv`, bugs.md, part 5, item 1.
Trigger: the file has `Accrued fees,-12,-0.1%`, which the screen itself leaves out as no instrument.
Cause: both readers take that row as proof that shorts have their signs. The screen's WEIGHT knows only some headings ("% of NAV", not
"% Net Assets", "Allocation", "Exposure %"), and its lone minus misses "-2.0%". The command's marks_short() knows no weights at all. 0.8.0 has it too.
With the argument "control" there is no such row.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
page = browser(cluster)
form = "Ticker,Market Value,{}\nA0,1250,4.9%\nB0,510,{}2.0%\n" + ("" if CONTROL else "Accrued fees,-12,-0.1%\n")
on_screen(page, form.format("% Net Assets", ""), confirm=True)
asked, net = on_screen(page, form.format("% Net Assets", "-"))
command = by_command(form.format("% of NAV", "-"))
verdict(not asked or command is not None, f"the stocks' net is +740; the screen shows {net} and asks {asked}; the command gives {command}")
