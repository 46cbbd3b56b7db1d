"""A real capture of JSON messages, against Python's own reading of it."""

import gzip
import json
from decimal import Decimal

from support import comove


def test_a_capture_of_binance_gives_its_book_tickers(market_data):
    folder, wanted = market_data / "binance_2024", []
    for file in folder.iterdir():
        for line in gzip.open(file, "rt"):
            time, text = line.split(" ", 1)
            if (message := json.loads(text)).get("stream", "").endswith("@bookTicker"):
                data = message["data"]
                wanted.append((time, data["s"], Decimal(data["b"]), Decimal(data["a"])))
    rows = comove("read", folder, "--where", "stream=*@bookTicker", "--symbol-column", "data.s",
                  "--bid-column", "data.b", "--ask-column", "data.a").stdout.splitlines()[1:]
    read = [(time, symbol, Decimal(bid), Decimal(ask))
            for time, symbol, bid, ask in (row.split(",") for row in rows)]
    assert len(wanted) > 1000 and read == sorted(wanted, key=lambda quote: quote[0])
