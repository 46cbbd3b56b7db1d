"""Moves go by the time of day and groups have their usual correlation, live as in a replay."""

import csv
import io
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from e2e.test_list_view_api import get, put

from reference import Rules, View, read_returns
from reference.usual import DAY, HOUR, Days
from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import link, names_of, noise, prices_of, write_quotes

MONDAY = 1_699_886_400 - 600
SECTOR, NEWS = names_of(8), names_of(26)[20:]
FIGURES = "members", "move_sd", "usual_correlation"


def make_days(opens: Iterable[int], steps: int, step: int, names: int = 240) -> pd.DataFrame:
    """Each day starts six times as loud as it ends. On the last, NEWS come to move together."""
    days = []
    for number, start in enumerate(opens := list(opens)):
        returns = noise(steps, names, number)
        link(returns, slice(0, 8), 0.7)
        if start == opens[-1]:
            link(returns, slice(20, 26), 0.9)
        returns += 0.3 * noise(steps, 1, 100 + number)
        prices = prices_of(returns * (1 + 5 * np.exp(-np.arange(steps) / 8))[:, None])
        days.append(prices.set_axis(start + step * np.arange(steps)))
    return pd.concat(days)


def replay(path: Path, *flags: object) -> list[dict[str, Any]]:
    return json_lines(comove("replay", path, "--json", "--threads", 2, *flags).stdout)


def group_of(result: dict[str, Any], members: list[str]) -> dict[str, Any]:
    return next(group for group in result["groups"] if group["members"] == members)


# A weekend with a change of clocks, and a holiday.
WEEK = [MONDAY + day * DAY + (HOUR if day >= 5 else 0) for day in (0, 1, 2, 5, 6, 8, 9)]


@pytest.mark.parametrize("trading_time", [False, True])
@pytest.mark.parametrize("view, flags", [
    (View(), []),
    (View(market_neutral=True), ["--market-neutral"]),
    (View(horizon=3), ["--horizon", 3]),
    (View(robust=True, market_neutral=True), ["--robust", "--market-neutral"]),
])
def test_minute_bars(tmp_path: Path, trading_time: bool, view: View, flags: list[object]) -> None:
    prices = make_days(WEEK, 70, 60)
    half_day = (prices.index > WEEK[1] + 30 * 60) & (prices.index < WEEK[2])
    path = write_quotes(tmp_path / "q.csv", prices[~half_day])
    flags = [*flags, "--step", 60, "--window", 60, *["--trading-time"] * trading_time]
    results = replay(path, *flags)
    days = Days(read_returns(path, Rules(step=60, window=60, trading_time=trading_time)))
    for result in results[3::5]:
        days.check(result, view)
    assert "usual_days" not in results[69] and "move_days" not in results[69]
    last = results[-1]
    assert (last["usual_days"], last["move_days"]) == (5, 4)
    assert group_of(last, SECTOR)["usual_correlation"] > 0.5
    assert abs(group_of(last, NEWS)["usual_correlation"]) < 0.2


def test_a_thin_market_that_never_closes(tmp_path: Path) -> None:
    path = write_quotes(tmp_path / "q.csv", make_days([MONDAY], 7 * 288, 300, names=30))
    results = replay(path, "--step", 300, "--window", 60)
    days = Days(read_returns(path, Rules(step=300, window=60)))
    for result in results[5::47]:
        days.check(result, View())
    assert [result.get("usual_days") for result in results[10::288]] == [None, 1, 2, 3, 4, 5, 5]


def test_quick_steps_and_large_groups_are_sampled(tmp_path: Path) -> None:
    prices = make_days(WEEK, 260, 30, names=100)
    prices.iloc[:, 30:] *= prices_of(3 * noise(len(prices), 1, 50)).to_numpy() / 100
    path = write_quotes(tmp_path / "q.csv", prices)
    [result] = replay(path, "--step", 30, "--window", 100, "--from", prices.index[-1] + 30)
    days = Days(read_returns(path, Rules(step=30, window=100)))
    assert len(result["groups"][0]["members"]) == 70
    assert 512 < len(days.remembered(result["version"])) < 5 * 260
    days.check(result, View())


def test_the_open_is_no_move_and_a_smaller_one_at_noon_is(tmp_path: Path) -> None:
    prices = make_days(WEEK, 120, 60)
    noon = WEEK[-1] + 90 * 60
    prices.loc[noon:, SECTOR] *= 1 - 6e-4
    path = write_quotes(tmp_path / "q.csv", prices)
    results = replay(path, "--step", 60, "--window", 100, "--trading-time", "--from", WEEK[3])
    sharp = {
        result["version"] for result in results
        if any(abs(group.get("move_sd", 0)) > 4.5 for group in result["groups"])
    }
    assert noon + 60 in sharp and sharp <= {noon + 60, noon + 120, noon + 180}


@pytest.mark.parametrize("step", [1, 60])
def test_a_cluster_has_the_same_figures_whatever_restarts(
    tmp_path: Path, capfd: pytest.CaptureFixture[str], step: int
) -> None:
    def feed(first: int, until: int) -> None:
        part = prices[(prices.index >= first) & (prices.index < until)]
        cluster.run("feed", write_quotes(tmp_path / f"{first}.csv", part))

    def at(version: int, view: str = "default") -> dict[str, Any]:
        return get(cluster, f"/v1/results/{version}?view={view}")

    def has_every_judge_read_the_past() -> bool:
        logs.append(capfd.readouterr().err)
        return all(f"{name} has read the earlier days" in "".join(logs) for name in readers)

    # At 1 s, ten steps of each day are remembered.
    opens = [start + 180 for start in WEEK]
    prices = make_days(opens, 70, step, names=40)
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = ["--step", step, "--window", 40, "--min-moves", 5, "--trading-time"]
    views = "default", "desk"
    versions = [int(time) + step for time in prices.index]
    with LocalCluster(tmp_path / "data", "--searchers", 1, *flags) as cluster:
        cluster.run("views", "list")
        put(cluster, "desk", names_of(30))
        feed(0, opens[-1] + 20 * step)
        unbroken = [at(version, view) for version in versions[75:440:9] for view in views]
        cluster.stop()
        capfd.readouterr()
        cluster.start()
        readers = [it["name"] + part for it in cluster.nodes("judge") for part in ("", "-lists")]
        logs = []
        # Judges answer while they read the past, and until then leave out what rests on it.
        feed(opens[-1] + 20 * step, opens[-1] + 21 * step)
        assert all(at(versions[440], view)["move_days"] == 5 for view in views)
        wait_for(has_every_judge_read_the_past)
        feed(opens[-1] + 21 * step, opens[-1] + 22 * step)
        recalled = [at(versions[441], view) for view in views]
        feed(opens[-1] + 22 * step, 2**40)
        newest = at(versions[-1])
        stored = json_lines(cluster.run("replay", "--from", versions[-1], "--json").stdout)
        rows = cluster.get(f"/v1/results/{versions[-1]}?format=csv")[1]

    days = Days(read_returns(path, Rules(step=step, window=40, min_moves=5, trading_time=True)))
    for result in *unbroken, *recalled, newest, *stored:
        days.check(result, View())
    [replayed] = replay(path, *flags, "--from", versions[-1])
    for members in SECTOR, NEWS:
        live, *others = (group_of(result, members) for result in (newest, *stored, replayed))
        assert all(other[figure] == live[figure] for other in others for figure in FIGURES)
        [row] = [r for r in csv.DictReader(io.StringIO(rows)) if r["symbol"] == members[0]]
        assert float(row["usual_correlation"]) == live["usual_correlation"]
    text = comove("replay", path, *flags, "--from", versions[-1]).stdout.splitlines()
    assert text[1].split()[3] == "usual"
    assert float(text[2].split()[3]) == pytest.approx(
        replayed["groups"][0]["usual_correlation"], abs=0.0051
    )
