"""Books are still 100 to a million times off, with no question or refusal, where the unit stands in other usual places.

Promise: H7; other cases of `book_ignores_unit_in_heading_or_multiplier`. 0.8.0 has them too.
Triggers and causes:
- GBX beside a column Base Currency of GBP (screen only): minorCurrenciesIn() pools all columns of currencies and gives up at two names, but neither varies.
- A title "USD mln" (screen only, even by Enter in a confirmed layout): UNIT lacks mln, which SCALES and the command have.
- A footnote "All values in USD thousands" (both; by Enter): only titles above the headings are searched for units.
- A currency "kEUR" (both), and a column "Ccy Rate" that is the same in all rows (screen only: its kind is currency, so it is no factor).
With the argument "control" the same units stand where they are looked for.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
page = browser(cluster)
plain, shares = "Symbol,Value\nA0,12.5\nB0,-8\n", "Symbol,Quantity,Price,{0}\nA0,100,450,{1}\nB0,-200,2800,{1}\n"
files = {
    "GBX": shares.format("Currency", "GBX") if CONTROL else shares.format("Currency,Base Currency", "GBX,GBP"),
    "mln": ("USD mn\n" if CONTROL else "USD mln\n") + plain,
    "footnote": "".join([plain, "All values in USD thousands\n"][::-1 if CONTROL else 1]),
    "kEUR": "in kEUR\n" + plain if CONTROL else "Symbol,Value,Currency\nA0,12.5,kEUR\nB0,-8,kEUR\n",
    "rate": shares.format("FX Rate" if CONTROL else "Ccy Rate", 0.0067),
}
screen = [name for name, text in files.items() if not on_screen(page, text, confirm=True)[0]]
command = [name for name, text in files.items() if by_command(text) is not None]
verdict(screen or command, f"misread by the screen: {screen}; by the command: {command}")
