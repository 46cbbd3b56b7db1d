"""Recorded minute bars as returns, and `comove replay` on altered copies of them."""

import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd

Returns = npt.NDArray[np.float64]
Result = dict[str, Any]
BARS_A_DAY = 390
BINARY = Path(__file__).parents[2] / "build" / "comove"


@dataclass(frozen=True)
class Market:
    """Whole days of bars. `seconds` holds each bar's time, and `returns` its log returns."""

    symbols: list[str]
    seconds: npt.NDArray[np.int64]
    returns: Returns

    @staticmethod
    def read(wide_csv: Path) -> "Market":
        prices = pd.read_csv(wide_csv, index_col=0)
        times = pd.to_datetime(prices.index, utc=True)
        by_day = np.log(prices).groupby(times.date)
        returns = by_day.ffill() - by_day.ffill(limit=8).groupby(times.date).shift()
        seconds = times.to_numpy("datetime64[s]").astype(np.int64)
        return Market(list(prices.columns), seconds, returns.fillna(0).to_numpy())

    def version(self, bar: int) -> int:
        return int(self.seconds[bar]) + 60

    def replay(self, returns: Returns, first: int, last: int, flags: list[str]) -> list[Result]:
        """The results for bars `first` to `last`, of prices that have these returns."""
        prices = 100 * np.exp(returns[: last + 1].cumsum(0))
        table = pd.DataFrame(prices, pd.Index(self.seconds[: last + 1], name="time"), self.symbols)
        with tempfile.NamedTemporaryFile(suffix=".csv") as file:
            table[max(0, first - 2 * BARS_A_DAY):].to_csv(file.name, float_format="%.6f")
            span = ["--from", str(self.version(first)), "--to", str(self.version(last))]
            command = [str(BINARY), "replay", file.name, "--step", "60", "--json", *span, *flags]
            output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        return [json.loads(line) for line in output.splitlines()]
