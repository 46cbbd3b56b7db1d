"""What each line's source says, and what each of its twins gets to hear."""

import math
import random
from typing import NamedTuple

SECOND = 10**9
SYMBOLS = 40


class Quote(NamedTuple):
    number: int
    time: int
    symbol: str
    bid: int
    ask: int


def moving(line, start, seconds, rate, rng):
    """Sectors of eight, priced to 2, 4 or 9 decimals. No two quotes have one time."""
    levels, quotes = [math.log(rng.choice([0.8, 30, 400, 700_000])) for _ in range(SYMBOLS)], []
    for second in range(start, start + seconds):
        sectors = [rng.gauss(0, 0.004) for _ in range(SYMBOLS // 8)]
        levels = [each + sectors[i // 8] + rng.gauss(0, 0.003) for i, each in enumerate(levels)]
        for offset in sorted(rng.sample(range(1, SECOND), rate)):
            i = rng.randrange(SYMBOLS)
            unit = 10 ** rng.choice([0, 5] if levels[i] < 2 else [0, 5, 7, 7, 7])
            bid = int(math.exp(levels[i] + rng.gauss(0, 0.002)) * SECOND) // unit * unit
            quotes.append(Quote(len(quotes) + 1, second * SECOND + offset, f"{line}.{i}", bid,
                                bid + unit * rng.randrange(1, 4)))
    return quotes


def coarse(line, start, seconds, rate, rng):
    """Stamps in tenths of a second. Each second ends quietly, so that fills come in time."""
    quotes = {}
    for quote in moving(line, start, seconds, rate, rng):
        second, offset = divmod(quote.time, SECOND)
        quote = quote._replace(time=second * SECOND + offset * 6 // SECOND * SECOND // 10)
        quotes.setdefault(quote[1:], quote)
    return list(quotes.values())


def still(line, start, seconds, rate, rng):
    """Prices that never move, so no window depends on them. The numbers leave gaps."""
    quotes, number = [], 0
    for second in range(start, start + seconds):
        for offset in sorted(rng.sample(range(1, SECOND), rate)):
            number += rng.choice([1, 1, 2, 1000])
            half = rng.randrange(1, 9) * 10**7
            symbol = f"{line}.{rng.randrange(SYMBOLS)}"
            quotes.append(Quote(number, second * SECOND + offset, symbol,
                                50 * SECOND - half, 50 * SECOND + half))
    return quotes


def unusable(line, start, seconds, rate, rng):
    """Prices at the ends of the range, and some times that must be refused."""
    ends = [0, -1, -10**7, -2**63, 2**63 - 1, 2**62, -2**64 % 10**7 - 10**7, 1, 10**7]
    quotes = []
    for quote in still(line, start, seconds, rate, rng):
        bid, ask = rng.choice(ends + [rng.getrandbits(63)]), -rng.choice([0, 1, 10**7, 2**63])
        quotes.append(quote._replace(bid=bid, ask=ask,
                                     time=quote.time if rng.random() > 0.01 else quote.number))
    return quotes


def lossy(quotes, seed, share):
    """Loses packets of 20 quotes, but never the first or the last."""
    rng, last = random.Random(seed), (len(quotes) - 1) // 20
    lost = {packet for packet in range(1, last) if rng.random() < share}
    return [quote for i, quote in enumerate(quotes) if i // 20 not in lost]
