#!/usr/bin/python3
"""Times numpy recomputing and thresholding one window. Prints one JSON object.

Set OPENBLAS_NUM_THREADS=1 for one core, and OPENBLAS_CORETYPE to choose the instruction set.
"""

import argparse
import json
import statistics
import time
from typing import Any, Callable

import numpy as np
import numpy.typing as npt

Returns = npt.NDArray[np.float64]
THRESHOLD = 0.4


def corrcoef(returns: Returns) -> Any:
    """What most people would write."""
    return np.corrcoef(returns) >= THRESHOLD


def product(returns: Returns, precision: Any = np.float64) -> Any:
    """Standardises first, which leaves one symmetric product and no pass to divide."""
    centred = returns - returns.mean(axis=1, keepdims=True)
    unit = (centred / np.linalg.norm(centred, axis=1, keepdims=True)).astype(precision)
    return unit @ unit.T >= THRESHOLD


def product_float32(returns: Returns) -> Any:
    """The same in single precision, which misjudges pairs very near the threshold."""
    return product(returns, np.float32)


def median_ms(method: Callable[[Returns], Any], returns: Returns, repeats: int) -> float:
    times = []
    for _ in range(repeats):
        start = time.perf_counter()
        method(returns)
        times.append(1000 * (time.perf_counter() - start))
    return round(statistics.median(times), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instruments", type=int, default=4000)
    parser.add_argument("--repeats", type=int, default=15)
    options = parser.parse_args()
    returns = np.random.default_rng(1).normal(0, 2000, (options.instruments, 300)).round()
    methods: list[Callable[[Returns], Any]] = [corrcoef, product, product_float32]
    print(json.dumps({f"{m.__name__}_ms": median_ms(m, returns, options.repeats) for m in methods}))


if __name__ == "__main__":
    main()
