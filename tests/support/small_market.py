import csv
import random

START = 1_700_000_000
MARKUP = "<img/src=x/onerror=alert(1)>"
FORMULA = "=1+1"
ENERGY = ["APA", "COP", "CVX", "EOG", "OXY", "XOM"]
HOSTILE = [MARKUP, FORMULA, "__proto__", '"];']
BANKS = ["BAC", "C", "GS", "JPM", "WFC"]
LONERS = ["KO", "PG"]


def write_names(path):
    rows = [(symbol, f"{symbol} Oil", "Energy") for symbol in ENERGY]
    rows += [(symbol, f"<script>alert(2)</script>{MARKUP}", MARKUP) for symbol in HOSTILE]
    rows += [("KO", "Cola", "Staples")]
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([("symbol", "name", "sector"), *rows])
    return path


def write_prices(path, groups, loners=(), seconds=900):
    """One price a second from START, for groups that move together and loners that do not."""
    draw = random.Random(1)
    groups = [*groups, *([loner] for loner in loners)]
    prices = {symbol: 100.0 for group in groups for symbol in group}
    with open(path, "w", newline="") as file:
        out = csv.writer(file)
        out.writerow(["time", *prices])
        for second in range(seconds):
            for group in groups:
                shared = draw.gauss(0, 0.05)
                for symbol in group:
                    prices[symbol] += shared + draw.gauss(0, 0.02)
            out.writerow([START + second, *(f"{price:.4f}" for price in prices.values())])
    return path


def start_feed(cluster, groups=(ENERGY, BANKS, HOSTILE), history_s=300, line="prices",
               loners=(), seconds=3600):
    """By default it lasts for longer than a file of tests that share it, however slowly they go."""
    prices = write_prices(cluster.folder / f"{line}.csv", groups, loners, seconds)
    flags = ["--line", line, "--live-from", START + history_s, "--from-start"]
    return cluster.spawn("feed", prices, *flags)
