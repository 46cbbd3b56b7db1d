"""A small screen with more to show than fits, and lists that change while they are used."""

import pytest
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from support import LocalCluster, wait_for
from support.small_market import BANKS, start_feed

LARGE = [f"BIG{number:02}" for number in range(40)]
LONERS = [f"ONE{number:03}" for number in range(150)]
LONG_NAME = "Global Equity Market Neutral Fund, Sleeve"

# The size and the top of each label that is written.
LABELS = """
return [...document.querySelectorAll("#heat .labels span")]
  .map((label) => [parseFloat(getComputedStyle(label).fontSize), label.getBoundingClientRect().top])
  .filter(([size]) => size > 0);
"""

# Those of the elements that can be seen at their middle.
IN_SIGHT = """
return [...document.querySelectorAll(arguments[0])].filter((element) => {
  const {x, y, width, height} = element.getBoundingClientRect();
  return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
}).map((element) => element.textContent);
"""

# Adds an event to every result, as no market of a test has so many.
ADD_EVENTS = """
const parse = JSON.parse;
JSON.parse = (text) => {
  const message = parse(text);
  const {type, version} = message ?? {};
  const event = {kind: "formed", version, listed_at: version, id: 1, size: 9, sample: []};
  return type === "result" ? {...message, events: [event]} : message;
};
"""

# From now on no result lists the first group.
DROP_FIRST_GROUP = """
const [parse, id] = [JSON.parse, Number(document.querySelector("#group-rows tr").dataset.key)];
JSON.parse = (text) => {
  const message = parse(text);
  if (message?.type === "result") message.groups = message.groups.filter((one) => one.id !== id);
  return message;
};
"""


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """In so short a window, chance reorders the lists of related names at every version."""
    flags = ["--searchers", 1, "--window", 60, "--view", "other,threshold=0.6"]
    flags += ["--view", "edge,threshold=0.83"]  # Members of LARGE come and go.
    with LocalCluster(tmp_path_factory.mktemp("market"), *flags) as cluster:
        start_feed(cluster, [LARGE, BANKS], loners=LONERS)
        yield cluster


@pytest.fixture
def page(page, market):
    page.set_viewport(1280, 800)
    page.open(market)
    return page


def test_the_heat_maps_labels_can_be_read(page):
    page.await_text("#heat .labels", "BIG")
    sizes, tops = zip(*page.run(LABELS))
    assert len(sizes) >= 10 and min(sizes) >= 10
    assert min(below - above for above, below in zip(tops, tops[1:])) >= max(sizes)


def test_related_names_hold_still_under_the_pointer_and_are_then_ranked_again(page):
    def renew():
        as_of = page.text("#related .as-of")
        wait_for(lambda: page.text("#related .as-of") not in ("", as_of))

    page.await_text("#related .with", "ONE")
    page.point_at("#related .with li:nth-child(4)")
    pointed, figures = page.text("#related li:hover .symbol"), page.text("#related .correlation")
    for _ in range(4):
        renew()
        assert page.texts("#related .with .symbol")[3] == pointed
    assert page.text("#related .correlation") != figures
    page.point_at("#clock")
    renew()
    shown = [float(text) for text in page.texts("#related .with .correlation")]
    assert shown == sorted(shown, reverse=True)


def test_the_member_under_the_pointer_stays_while_others_come_and_go(page):
    page.click("#views [data-key=edge]")
    page.await_text("#facts", "≥ 0.83")
    page.await_text("#group[data-old=false][data-empty=false] #members", "BIG")
    page.point_at("#members li:nth-child(4)")
    pointed, changes = page.text("#members li:hover .symbol"), set()
    while len(changes) < 4:
        wait_for(lambda: page.text("#turnover .symbols") not in changes)
        changes.add(page.text("#turnover .symbols"))
        assert page.text("#members li:hover .symbol") == pointed


@pytest.mark.parametrize("rows", ["#group-rows tr", ".bars li"])
def test_a_group_that_leaves_keeps_its_row_while_that_is_pointed_at(page, rows):
    page.offer_positions("Symbol,Value\nGS,5")
    page.use_positions()
    wait_for(lambda: len(page.texts(rows)) > 1)
    page.point_at(f"{rows}:first-child")
    pointed = page.text(f"{rows}:hover .id")
    page.run(DROP_FIRST_GROUP)
    wait_for(lambda: page.texts(f"{rows}[data-gone=true]"))
    assert page.text(f"{rows}:hover .id") == pointed
    page.point_at("#clock")
    wait_for(lambda: pointed not in page.texts(f"{rows} .id"))


def test_a_new_alert_does_not_move_the_one_under_the_pointer(page):
    page.offer_positions("Book,Symbol,Value\nA,GS,60\nA,CLOSED,41\nB,GS,90\nB,CLOSED,12")
    page.choose("unmatched", "Count")
    page.use_positions()
    page.press("a")
    page.type("#alert-share", "50", Keys.TAB)
    page.press(Keys.ESCAPE)
    page.await_text("#alerts .count", "3 alerts")
    page.point_at("#alerts li:first-child")
    pointed = page.element("#alerts li:hover")
    place = pointed.rect["y"] + pointed.rect["height"]
    page.press("v")
    page.await_text("#alerts .count", "6 alerts")
    assert pointed.rect["y"] + pointed.rect["height"] == pytest.approx(place, abs=1)


def test_a_member_of_a_group_that_is_no_longer_listed_can_be_clicked(page):
    page.await_text("#members", "BIG")
    page.run(DROP_FIRST_GROUP)
    page.await_text("#group .warning", "No longer listed")
    symbol = page.texts("#members .symbol")[1]
    page.click("#members li:nth-child(2)")
    page.await_text("#related .title", symbol)
    Select(page.element("#turnover-steps")).select_by_index(0)
    page.await_versions(2)
    assert page.element("#members").is_displayed() and page.element("#paths").is_displayed()
    assert page.text("#group .warning") == "No longer listed."


def test_an_emerging_group_that_opened_by_itself_closes_when_it_leaves(page):
    page.await_text("#members", "BIG")
    page.run(DROP_FIRST_GROUP.replace("  return message;", """
      if (message?.type === "result") Object.assign(message, { emerging: true, groups: [] });
      return message;"""))
    page.await_text("#no-groups", "No new crowd")
    assert not page.element("#group").is_displayed()


@pytest.mark.parametrize("height", [650, 768])
def test_price_paths_can_be_read_on_a_laptop(page, height):
    page.set_viewport(1366, height)
    page.await_text("#members", "BIG")
    assert page.element("#paths .plot").rect["height"] >= 100
    assert len(page.run(IN_SIGHT, "#members .symbol")) >= 2


def test_new_events_wait_while_one_is_pointed_at(page):
    page.run(ADD_EVENTS)
    wait_for(lambda: len(page.texts("#events li")) > 1)
    page.point_at("#events .list")
    page.await_versions(1)
    listed = page.texts("#events li .time")
    page.await_text("#events .note", "newer events")
    assert page.texts("#events li .time") == listed
    page.point_at("#clock")
    wait_for(lambda: len(page.texts("#events li")) > len(listed))


def test_watched_symbols_that_do_not_fit_are_counted_and_can_be_shown(page):
    for symbol in LONERS[:12]:
        page.press("/", symbol, Keys.ENTER)
    seen = page.run(IN_SIGHT, "#watched .forget")
    assert page.text("#more-watched") == f"+{12 - len(seen)} more"
    page.click("#more-watched")
    assert page.run(IN_SIGHT, "#watched .symbol") == LONERS[11::-1]
    page.click("#more-watched")
    page.press("/", LONERS[0], Keys.ENTER)
    assert page.run(IN_SIGHT, "#watched .symbol")[0] == LONERS[0]


def test_book_names_that_do_not_fit_can_still_be_told_apart(page):
    names = [f"{LONG_NAME} {number}" for number in (1, 2)]
    page.offer_positions("Book,Symbol,Value\n" + "".join(f'"{name}",GS,5\n' for name in names))
    page.choose("sums", "Count")
    page.use_positions()
    assert page.texts(".books .book-name")[1:] == names
    cut = "return [...document.querySelectorAll('.book-name')]"
    cut += ".filter((name) => name.scrollWidth > name.clientWidth)"
    assert page.run(cut) == []


def test_every_alert_is_listed_with_its_view_and_the_largest_breach_first(page):
    shares = [55, 60, 65, 70, 75, 80, 85, 99]
    rows = [f"B{share},GS,{share}\nB{share},CLOSED,{100 - share}\n" for share in shares]
    page.offer_positions("Book,Symbol,Value\n" + "".join(rows))
    page.choose("unmatched", "Count")
    page.use_positions()
    page.press("a")
    page.type("#alert-share", "50", Keys.TAB)
    page.press(Keys.ESCAPE)
    page.await_text("#alerts .count", "9 alerts")
    assert page.run(IN_SIGHT, "#alerts .text")[0] == "#2 holds 99% of B99"
    page.run("document.querySelector('#alerts .list').scrollTop = 1000")
    assert page.run(IN_SIGHT, "#alerts .text")[-1] == "#2 holds 55% of B55"

    page.press("v")
    page.await_text("#alerts .count", "18 alerts")
    views = {"in the view default", "in the view other"}
    wait_for(lambda: set(page.texts("#alerts .view")) == views)
    page.click("#dismiss-all")
    page.await_versions(2)
    assert page.texts("#alerts li") == []
