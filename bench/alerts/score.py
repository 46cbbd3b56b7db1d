"""Usage: PYTHONPATH=tests python3 bench/alerts/score.py COMOVE DATA [2023|2022] [FLAG...]

Scores the rules `move` and `pnl` on recorded minute bars, and checks each `pnl` alert against
tests/reference. DATA is the folder that docs/performance.md describes. Flags go to `comove replay`.
"""

import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from reference import gains  # type: ignore[import]

STEP = 60
WINDOW = 300
BOOKS = 300
GROSS = 2e8
NEUTRAL = ["--market-neutral", "--threshold", "0.4"]
Figures = dict[str, float]


@dataclass
class Market:
    path: Path
    returns: pd.DataFrame
    gaps: pd.DataFrame
    is_quoted: pd.DataFrame
    names: pd.DataFrame
    first_scored_day: int

    @property
    def days(self) -> NDArray[np.int64]:
        return np.asarray(pd.factorize(self.returns.index // gains.DAY)[0])

    def minutes(self, versions: pd.Index) -> NDArray[np.int64]:
        """Since the opening bell."""
        times = pd.to_datetime(versions, unit="s", utc=True).tz_convert("America/New_York")
        return np.asarray(times.hour * 60 + times.minute - 570)


def read_market(data: Path, year: str) -> Market:
    folder = data / f"us_1min_{year}"
    (path,) = folder.glob("close_wide.csv.*")
    prices = pd.read_csv(path, index_col=0)
    prices.index = pd.to_datetime(prices.index, utc=True).astype("int64") // 10**9 + STEP
    names = pd.read_csv(folder / ("names.csv" if year == "2023" else "spx.csv"), index_col=0)
    names = names.rename(columns=str.lower).dropna(subset="sector")
    returns, gaps = gains.changes(prices, STEP)
    return Market(path, returns, gaps, prices.notna(), names, 5 if year == "2023" else 1)


def make_books(market: Market, seed: int) -> pd.DataFrame:
    """Five styles, each hedged with the index by the betas of the first three days."""
    draw = np.random.default_rng(seed)
    first = market.returns[market.days < 3]
    index = "SPX" if "SPX" in first else "QQQ"
    betas = first.T @ first[index] / (first[index] @ first[index])
    liquid = first.columns[(first != 0).mean() > 0.6].intersection(market.names.index)
    facts = market.names.loc[liquid]
    if "vol" not in facts:
        facts = facts.assign(vol=first.std(), ytd=first.sum(), momentum=first.sum())
    ranks = facts[["vol", "ytd", "momentum"]].rank()
    ranks = ((ranks - ranks.mean()) / ranks.std()).fillna(0)
    tilts = {"momentum": ranks.ytd, "lowvol": -ranks.vol, "hedged": ranks.momentum / 2}
    sectors = [names for names in liquid.groupby(facts.sector).values() if len(names) >= 18]
    books = {}
    for number in range(BOOKS):
        style = ("sector", "sector", "momentum", "lowvol", "hedged", "statarb")[number % 6]
        pool = sectors[draw.integers(len(sectors))] if style == "sector" else liquid
        tilt = tilts[style][pool].values if style in tilts else 0
        ranked = pool[np.argsort(tilt + 0.7 * draw.normal(size=len(pool)))]
        size = min({"sector": 12, "statarb": 100}.get(style, 30), len(pool) // 2)
        longs, shorts = (pd.Series(draw.lognormal(0, 0.5, size), names)
                         for names in (ranked[-size:], ranked[:size]))
        book = pd.concat([longs / longs.sum(), -shorts / shorts.sum() * (style != "hedged")])
        book[index] = -(book @ betas[book.index])
        books[f"{style}{number}"] = (GROSS * book / book.abs().sum()).round()
    return pd.DataFrame(books).reindex(market.returns.columns).fillna(0)


def replay(comove: str, market: Market, rule: dict[str, object], flags: list[str]) -> pd.DataFrame:
    command = [comove, "replay", str(market.path), "--step", str(STEP), "--json", *flags]
    command += ["--rule", json.dumps(rule)]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    return pd.DataFrame(map(json.loads, done.stdout.splitlines()))


def score_moves(market: Market, alerts: pd.DataFrame) -> Figures:
    scored = market.returns.index[market.days >= market.first_scored_day]
    early = market.minutes(pd.Index(alerts.version)) <= 30
    is_scored = alerts.version >= scored[0]
    return {
        "alerts a day": is_scored.sum() / (market.days.max() + 1 - market.first_scored_day),
        "in the first half hour": early[is_scored].mean(),
        "the same over all days": early.mean(),
    }


def caught(market: Market, books: pd.DataFrame, alerts: pd.DataFrame, minute: int) -> float:
    """The share of each book's three worst half hours, of those that begin after that minute."""
    versions = market.returns.index
    is_scored = (market.days >= market.first_scored_day) & (market.minutes(versions) >= minute + 30)
    half_hours = gains.in_last(market.returns @ books, 1800)[is_scored]
    hits = []
    for book, losses in half_hours.items():
        own = alerts.version[alerts.book == book]
        for _ in range(3):
            end = losses.idxmin()
            hits.append(own.between(end - 1799, end).any())
            losses = losses[abs(losses.index - end) > 3600]
    return float(np.mean(hits))


def score_losses(market: Market, books: pd.DataFrame, alerts: pd.DataFrame) -> Figures:
    first = market.returns.index[market.days >= market.first_scored_day][0]
    days = market.days.max() + 1
    return {
        "alerts a book a day":
            (alerts.version >= first).sum() / BOOKS / (days - market.first_scored_day),
        "the same over all days": len(alerts) / BOOKS / days,
        "worst half hours caught after 10:30": caught(market, books, alerts, 60),
        "at any time": caught(market, books, alerts, 0),
    }


def compare(alerts: pd.DataFrame, field: str, figures: pd.DataFrame, limit: float) -> Figures:
    """With the reference's figures, from the version on at which it has any."""
    alerts = alerts[alerts.version >= figures.first_valid_index()]
    given = list(zip(alerts.version, alerts.book))
    expected = gains.alerts(figures < -limit, STEP)
    return {
        "alerts": len(given),
        "that only one has": len(set(given) ^ set(expected)),
        "largest difference": np.abs(alerts[field] - [figures.at[it] for it in given]).max(),
    }


def report(title: str, figures: Figures) -> None:
    parts = (f"{name} {value:.4g}" for name, value in figures.items())
    print(f"{title}:", ", ".join(parts), flush=True)


def main(comove: str, data: str, year: str = "2023", *flags: str) -> None:
    market = read_market(Path(data), year)
    views: dict[str, list[str]] = {"plain": [], "neutral": NEUTRAL}
    for view, own in views.items():
        alerts = replay(comove, market, {"when": "move", "above": 4}, [*flags, *own])
        report(f"move above 4, {view}", score_moves(market, alerts))

    books = make_books(market, seed=int(year))
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        rows = books.T.stack().rename_axis(["book", "symbol"]).rename("value")
        rows[rows != 0].to_csv(file.name)
        with_books = [*flags, "--books", file.name]
        unusual = replay(comove, market, {"when": "pnl", "steps": 10, "deviations": 3}, with_books)
        large = replay(comove, market, {"when": "pnl", "steps": 30, "above": 7e5}, with_books)
    report("pnl at 3 deviations", score_losses(market, books, unusual))
    quotes = market.is_quoted.astype(float)
    recent = gains.in_last(quotes, WINDOW * STEP)
    expected = gains.deviations(market.returns, books, 10 * STEP, (recent > 0).sum(axis=1))
    report("  against numpy", compare(unusual, "deviations", expected, 3))
    report("pnl above 700,000", score_losses(market, books, large))
    expected = gains.in_last((market.returns + market.gaps) @ books, 30 * STEP)
    report("  against numpy", compare(large, "value", expected, 7e5))


if __name__ == "__main__":
    main(*sys.argv[1:])
