"""The screen never reads a file of positions otherwise than `comove books` does."""

import json
from pathlib import Path

import pytest

from support import LocalCluster, comove
from support.small_market import start_feed

SAVED = Path(__file__).parents[2] / "web/test/books"
SECTIONS = "Ticker,Market Value\nLong positions,\nXOM,1250\n{}Short positions,\n{}"
WEIGHTS = "Ticker,Name,Market Value,% of NAV\nXOM,Exxon,1250,4.9%\nCVX,Chevron,510,{}2.0%\n"
BORROWED = "Ticker,Market Value\nOwned,\nXOM,1250\n{}Borrowed,\n{}Cash,-12\n"
FEES = "Accrued fees,,-12,-0.1%\n"
SHARES = "XOM,100,450\nCVX,-200,2800\n"
CONTRACTS = "XOM,10,5000,50\nCVX,-20,70,1000\n"
UNITS = [
    *(f"Symbol,Quantity,Price ({unit})\n{SHARES}" for unit in ("GBp", "p", "ZAc", "c", "agorot")),
    *(f"Symbol,Value{unit}\nXOM,12.5\nCVX,-8\n"
      for unit in (" (USDm)", " (x1000)", " [MM]", " (£'000)", " (Mio. EUR)")),
    *(f"Symbol,Quantity,Price,{factor}\n{CONTRACTS}"
      for factor in ("Contract Multiplier", "Point Value", "CSize", "Faktor", "Rate to book")),
    *(f"Symbol,Quantity,Price,Currency\n{SHARES}".replace("0\n", f"0,{code}\n")
      for code in ("GBX", "GBp", "ZAc", "kEUR")),
    f"Symbol,Quantity,Price,Currency,Base Currency\n{SHARES}".replace("0\n", "0,GBX,GBP\n"),
    f"Symbol,Quantity,Price,Ccy Rate\n{SHARES}".replace("0\n", "0,0.0067\n"),
    "USD mln\nSymbol,Value\nXOM,12.5\nCVX,-8\n",
    "Symbol,Value\nXOM,12.5\nCVX,-8\nAll values in USD thousands\n",
    "Symbol,Value\nIn thousands of USD\nXOM,12.5\nCVX,-8\n",
    *(f'Symbol,Value\nXOM,12.5\nCVX,-8\n"Values {unit}"\n'
      for unit in ("in 1,000 USD", "x1000", "in 1000s", "in £m", "in €k", "in GBp", "in MM")),
]
PLAIN = [
    f"Symbol,Quantity,Price (USD)\n{SHARES}",
    f"Symbol,Quantity,Price,Cost Basis\n{CONTRACTS}",
    f"Symbol,Quantity,Price,Currency\n{SHARES}".replace("0\n", "0,GBP\n"),
    *(f"Symbol,Value,{heading}\nXOM,12,{cell}\nCVX,-8,{cell}\n" for heading, cell in (
        ("P&L % of NAV", "-0.1%"), ("Active Weight", "-1.2%"), ("Currency Rate", "1.000"),
        ("Weight vs Benchmark", "-1.2%"), ("Allocation Drift", "-1.2%"))),
    "Symbol,Value\nXOM,12\nCVX,-8\nInsured up to one million dollars. Call 0800 000 123\n",
    'Symbol,Value\nXOM,12\nCVX,-8\n"Made at 4:05 p.m. Insured up to $500,000, or $1 million."\n',
    "Symbol,Value\nXOM,12\nCVX,-8\nDates are in MM/DD/YYYY format\n",
    "Symbol,Market Value (in EUR)\nXOM,12\nCVX,-8\n",
]


def by_command(folder, text):
    """The net, or None if it is refused."""
    (folder / "same.csv").write_text(text)
    done = comove("books", "read", folder / "same.csv", check=False)
    return None if done.returncode else sum(json.loads(done.stdout)["positions"].values())


def asked(page):
    return page.texts("#columns [data-asked=true] .name")


def offer_signed(page, text):
    page.run("document.querySelector('#columns').close()")
    page.offer_positions(text)
    if "Long or short" in asked(page):
        page.choose("side", "The value's sign")


@pytest.mark.parametrize("monday, tuesday", [
    (SECTIONS.format("CVX,510\n", ""), SECTIONS.format("", "CVX,510\n")),
    (WEIGHTS.format(""), WEIGHTS.format("-")),
    (WEIGHTS.format(""), WEIGHTS.format("~")),
    (BORROWED.format("CVX,510\n", ""), BORROWED.format("", "CVX,510\n")),
    (WEIGHTS.format("") + FEES, WEIGHTS.format("-") + FEES),
    (WEIGHTS.format("") + FEES, WEIGHTS.format("~") + FEES),
    (WEIGHTS.format("") + "FX Forward,,-12,\n", WEIGHTS.format("~") + "FX Forward,,-12,\n"),
    (WEIGHTS.format("") + "INTEREST,,-12,\n", WEIGHTS.format("~") + "INTEREST,,-12,\n"),
])
def test_a_confirmation_covers_no_file_that_may_hide_shorts(
        page, market, tmp_path, monday, tuesday):
    assert by_command(tmp_path, tuesday) is None
    page.open(market)
    offer_signed(page, monday)
    page.use_positions()
    page.offer_positions(tuesday)
    assert asked(page) == ["Long or short"] and not page.element("#use-positions").is_enabled()


def test_units_and_multipliers_are_read_alike_or_asked_about(page, market, tmp_path):
    page.open(market)
    for text in UNITS + PLAIN:
        net = by_command(tmp_path, text)
        assert (net is None) == (text in UNITS), text
        offer_signed(page, text)
        shown = page.texts("#columns .totals tr:nth-child(2) > *")[4:5]
        if net is not None:
            assert not asked(page) and shown == [f"{net:+,.0f}".replace("-", "−")], text
        else:
            # The screen shows the unit that it proposes, and the user confirms that.
            assert asked(page) or page.element("#choose-scale").get_attribute("value") != "1", text


def test_a_short_in_a_class_of_shares_shows_that_values_have_signs(page, tmp_path):
    """The screen asks once about a new layout's spare column, and again only if in doubt."""
    nets = {"RDSa.L": 4, "BRKb": 4, "CFDs": None}
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_feed(cluster, loners=list(nets))  # The totals are of what the market has.
        page.open(cluster)
        for short, net in nets.items():
            text = f"Symbol,Value,Sector\nXOM,12,Oil\n{short},-8,Gas\n"
            assert by_command(tmp_path, text) == net
            offer_signed(page, text)
            assert page.texts("#columns .totals tr:nth-child(2) > *")[4:5] == ["+4"], text
            page.use_positions()
            page.offer_positions(text)
            assert asked(page) == (["Long or short"] if net is None else []), text


def test_a_long_ticker_shows_signs_and_short_interest_marks_no_short(tmp_path):
    assert by_command(tmp_path, "Ticker,Value,Short Interest\nXOM,12,0.7%\nCVX,-8,0.5%\n") == 4
    assert by_command(tmp_path, "Ticker,Value,Sector\nTCS,12,IT\nRELIANCE,-8,Energy\n") == 4


def test_no_sheet_that_the_command_refuses_is_taken_by_enter_after_it_was_confirmed(page, market):
    """The sign is the one answer that a file could inherit unseen."""
    page.open(market)
    checked = 0
    for file in sorted(SAVED.iterdir()):
        if "--side-column" not in comove("books", "read", file, check=False).stderr:
            continue
        offer_signed(page, file.read_text())
        if page.element("#use-positions").is_enabled():
            page.use_positions()
            page.offer_positions(file.read_text())
            assert asked(page), file.name
            checked += 1
    assert checked >= 2
