"""What moves with a name or a group, and what that means for a book."""

import json

import numpy
import pandas
import pytest
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.small_market import BANKS, ENERGY, MARKUP, START

WINDOW = 300
BOOKS = """Book,Symbol,Value
Alpha,XOM,300
Alpha,hal,250
Alpha,DAL,-200
Alpha,JPM,-100
Alpha,KO,150
Beta,HAL,-400
Beta,KO,600
"""
ALERT = "holds 30% of Alpha, or 75% with its followers"
FIRST_BAR = ".bars li:first-child :is(.in-members, .in-following, .in-opposing, .share)"


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """HAL follows ENERGY without reaching its members, and DAL and MARKUP oppose it.

    Returns are sums of waves that each fit a window a whole number of times. Such waves are
    uncorrelated, so every window has the same correlations.
    """
    seconds = numpy.arange(1200)
    waves = (numpy.sin(2 * numpy.pi * turns * seconds / WINDOW) for turns in range(7, 140, 3))
    oil, rates = next(waves), next(waves)
    returns = {symbol: oil + 0.7 * next(waves) for symbol in ENERGY}
    returns |= {symbol: rates + 0.7 * next(waves) for symbol in BANKS}
    for symbol, loading in {"HAL": 0.57, "DAL": -0.8, MARKUP: -0.57, "KO": 0}.items():
        returns[symbol] = loading * oil + (1 - loading**2) ** 0.5 * next(waves)
    prices = 100 * numpy.exp(pandas.DataFrame(returns, START + seconds).cumsum() / 2000)
    folder = tmp_path_factory.mktemp("market")
    prices.assign(STILL=5).to_csv(folder / "prices.csv", index_label="time", float_format="%.6f")
    with LocalCluster(folder, "--searchers", 1) as cluster:
        cluster.spawn("feed", folder / "prices.csv", "--live-from", START + WINDOW + 20)
        yield cluster


def listed(page, side):
    texts = page.texts(f"#related .{side} :is(.correlation, .symbol)")
    return dict(zip(texts[1::2], texts[::2]))


def test_a_group_and_any_symbol_show_what_moves_with_and_against_them(market, page):
    page.open(market)
    page.await_text("#related .with", "HAL")
    energy, banks = market.group_label("XOM"), market.group_label("JPM")
    assert page.text("#related .title") == f"With and against {energy}"
    assert list(listed(page, "with").items())[0] == ("HAL", "+0.55")
    assert list(listed(page, "against").items())[:2] == [("DAL", "−0.77"), (MARKUP, "−0.55")]
    assert page.texts("#related [data-weak=false] .symbol") == ["HAL", "DAL", MARKUP]
    assert page.texts("body img") == []

    page.click("#related .against li:first-child button")
    wait_for(lambda: listed(page, "against").get("XOM") == "−0.66")
    assert page.text("#related .title") == "With and against DAL"
    assert page.texts("#related [data-key=XOM] .where") == [energy]
    page.click("#close-related")
    page.await_text("#related .title", energy)
    page.click("#members [data-key=CVX]")
    wait_for(lambda: listed(page, "with").get("XOM") == "+0.67")

    page.press("/", "hal", Keys.ENTER)
    wait_for(lambda: listed(page, "with").get("XOM") == "+0.47")
    assert not page.element("#group").is_displayed()
    page.press("/", "still", Keys.ENTER)
    assert listed(page, "with") == {}, "the last symbol's answer does not linger"
    page.await_text("#related .empty", "STILL did not move in this window")
    page.press(Keys.DOWN, Keys.DOWN)
    page.await_text("#related .title", banks)


def test_a_past_version_is_answered_for_that_version(page, market):
    wait_for(market.latest)
    at = json.loads(market.get("/v1/range")[1])["last"]
    page.open(market, f"?at={at}", "history")
    wait_for(lambda: market.latest()["version"] > at + 1)
    page.press("/", "dal", Keys.ENTER)
    for version in (at, at + 1):
        wait_for(lambda: page.version() == version and "XOM" in listed(page, "against"))
        assert page.text("#related .as-of") == f"as of {page.text('#clock .time')}"
        page.press(Keys.RIGHT)
    page.visit(market, f"?at={at - 10_000}&group=1")
    page.await_text("#related .empty", "No result to show")


def test_exposure_counts_members_followers_and_opposers_once_each(market, page):
    page.open(market)
    page.offer_positions(BOOKS)
    page.use_positions()
    wait_for(lambda: page.texts(".books .book-following") == ["33%", "25%", "40%"])
    assert page.texts(".books .book-name") == ["All books", "Alpha", "Beta"]
    assert page.texts(".books .book-grouped") == ["20%", "40%", "0%"]
    assert page.texts(".books .book-opposing") == ["10%", "20%", "0%"]
    page.click(".books li:nth-child(2) button")
    assert page.texts(FIRST_BAR) == ["+300", "+250", "−200", "75%"]
    assert "a position of +750" in page.element(".bars li").get_attribute("title")
    assert page.texts(".bars .share") == ["75%", "10%"]
    for _ in range(2):  # Later answers are edits of the one before.
        as_of = page.text("#positions .note")
        wait_for(lambda: page.text("#positions .note") != as_of)
    assert any("base=" in event.get("request", {}).get("url", "") for _, event in page.traffic())
    assert page.texts(FIRST_BAR) == ["+300", "+250", "−200", "75%"]

    page.press(Keys.LEFT)
    page.await_text("#notices", "Not live")
    wait_for(lambda: page.texts(FIRST_BAR) == ["+300", "+250", "−200", "75%"])
    assert page.text("#positions .note") == f"as of {page.text('#clock .time')}"


def test_followers_raise_the_share_alert_even_while_history_is_on_show(market, page):
    page.open(market)
    page.press(Keys.LEFT)
    page.offer_positions(BOOKS)
    page.use_positions()
    page.press("a")
    page.type("#alert-share", "70", Keys.TAB)
    page.press(Keys.ESCAPE)
    alerts = wait_for(lambda: page.texts("#alerts .text"))
    assert alerts == [f"{market.group_label('XOM')} {ALERT}"]
    assert page.state() == "history"


def test_an_alert_counts_the_followers_after_a_reload_too(market, page):
    page.open(market)
    page.offer_positions(BOOKS)
    page.use_positions()
    page.press("a")
    page.type("#alert-share", "25", Keys.TAB)
    page.click("#remember")
    page.driver.refresh()
    page.await_text("#alerts li:first-child", f"{market.group_label('XOM')} {ALERT}")
    assert set(page.texts("#alerts .view")) == {"in the view default"}
