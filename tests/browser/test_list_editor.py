"""Creating, finding, changing and dropping list views on the screen."""

import json

from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from support import LocalCluster, wait_for
from support.small_market import BANKS, ENERGY, MARKUP, write_prices


def stored(market, name):
    return json.loads(market.get(f"/v1/views/{name}")[1])


def begin(page, name):
    page.press("f")
    page.click("#new-list")
    page.type("#list-name", name)


def paste(page, text):
    page.run("""const field = document.getElementById("list-symbols");
                field.value = arguments[0];
                field.dispatchEvent(new Event("input"));""", text)


def save(page):
    page.click("#list-save")
    wait_for(lambda: not page.element("#list-editor").is_displayed())


def edit(page):
    page.click("#edit-list")
    wait_for(page.element("#list-editor").is_displayed)


def test_a_pasted_list_is_created_changed_and_dropped(page, market):
    page.open(market)
    begin(page, "default")
    paste(page, "\ufeffTicker\r\n" + ", ".join(BANKS).lower() + f"\r\n{MARKUP}x")
    assert wait_for(lambda: page.text("#list-editor .unmatched")) == (
        f"1 not seen in the feed: {MARKUP}x")
    page.click("#list-save")
    page.await_text("#list-editor .error", "whole-market view")
    page.type("#list-name", "-banks")
    save(page)
    page.await_text("#facts", "first group proven largest")
    assert "among 6 listed" in page.text("#facts") and page.texts("#group-rows .size") == ["5"]
    assert f"The market lacks {MARKUP}x." in page.text("#notices")
    page.await_text("#members", "JPM")

    edit(page)
    market.run("views", "change", "default-banks", "--add", "KO", "--horizon", 2)
    paste(page, " ".join(BANKS[1:]))
    page.click("#list-robust")
    save(page)
    view = stored(market, "default-banks")
    assert (view["symbols"], view["horizon"]) == (sorted([*BANKS[1:], "KO"]), 2)
    assert view["robust"] and view["inherited"] == ["threshold", "window"]
    page.await_text("#facts", f"definition {view['definition']}")

    edit(page)
    for _ in range(2):
        page.click("#list-drop")
    wait_for(lambda: page.texts("#views button") == ["default", "strict"])
    assert stored(market, "default-banks")["cause"] == "no such view"


def test_no_remark_or_refusal_moves_a_control(page, market):
    page.open(market)
    begin(page, "default")
    places = page.places("#list-editor").items()
    unknown = " ".join(f"UNKNOWN{number}" for number in range(90))
    for text, remark in (unknown, "90 not seen"), ("Buy,Sell\nJPM,XOM", "several columns"):
        paste(page, text)
        page.await_text("#list-editor .unmatched", remark)
        assert page.places("#list-editor").items() >= places
    page.click("#list-save")
    page.await_text("#list-editor .error", "That failed")
    assert page.places("#list-editor").items() >= places


def test_a_table_with_two_columns_of_symbols_asks_for_one(page, market, tmp_path):
    (file := tmp_path / "pairs.csv").write_text("Buy,Sell\nJPM,XOM\nBAC,CVX\nWFC,COP\n")
    page.open(market)
    begin(page, "pairs")
    page.element("#list-file").send_keys(str(file))
    page.await_text("#list-editor .error", '1 "Buy", 2 "Sell"')
    page.type("#list-column", "sell\t")
    page.await_text("#list-editor .count", "3 symbols")
    save(page)
    assert stored(market, "pairs")["symbols"] == ["COP", "CVX", "XOM"]
    market.run("views", "drop", "pairs")


def test_a_list_gets_the_feeds_spelling_on_a_page_that_has_no_result(page, market):
    wait_for(market.latest)
    page.visit(market, "?view=nosuch")
    page.await_text("#notices", "no view")
    begin(page, "..")
    paste(page, "jpm, c\nwfc, gs")
    page.click("#list-save")
    page.await_text("#list-editor .error", "choose another name")
    page.type("#list-name", "lower")
    paste(page, "JPM, c, 5\nWFC, gs, 7")
    page.await_text("#list-editor .unmatched", "several columns may hold the symbols")
    paste(page, "jpm, c\nwfc, gs")
    save(page)
    assert stored(market, "..lower")["symbols"] == ["C", "GS", "JPM", "WFC"]


def test_a_list_says_what_it_is_and_what_is_not_in_it(page, market):
    unknown = [f"UNKNOWN{number}" for number in range(20)]
    market.run("views", "create", "sparse", "--symbols", ",".join(BANKS + unknown))
    page.set_viewport(1280, 800)
    page.open(market, "?view=sparse")
    page.await_text("#notices", "UNKNOWN1")
    assert page.element("#facts").size["width"] > 400
    page.press("/", "XOM", Keys.ENTER)
    page.await_text("#related .empty", "XOM is not in this list.")


def test_a_drop_takes_a_second_click_and_leaves_the_view(page, market):
    market.run("views", "create", "doomed", "--symbols", ",".join(BANKS))
    page.open(market, "?view=doomed")
    edit(page)
    ActionChains(page.driver).double_click(page.element("#list-drop")).perform()
    page.await_versions(2)
    assert page.text("#list-drop") == "Really drop it" and stored(market, "doomed")["symbols"]
    # The stream tells of the drop before its answer comes.
    page.run("""const plain = fetch;
        const told = () => !document.getElementById("views").textContent.includes("doomed");
        window.fetch = async (url, options) => {
          const answer = await plain(url, { ...options, signal: undefined });
          while (options?.method === "DELETE" && !told()) {
            await new Promise((go) => setTimeout(go, 50));
          }
          return answer;
        };""")
    page.click("#list-drop")
    page.await_text("#views [aria-pressed=true]", "default")


def test_only_the_names_of_a_book_are_sent_and_only_when_it_is_saved(page, market):
    page.open(market)
    page.offer_positions("Book,Symbol,Value\nSecret,jpm,7654321\nSecret,WFC,-7654321\n")
    page.use_positions()
    page.traffic()
    begin(page, "held")
    for source in ("Book: Secret", "Sector: Energy"):
        Select(page.element("#list-source")).select_by_visible_text(source)
    assert page.text("#list-editor .count") == "8 symbols"

    def sent():
        requests = [it["request"] for _, it in page.traffic() if "request" in it]
        return json.dumps([[it.get("url"), it.get("postData")] for it in requests])

    assert "WFC" not in sent()
    save(page)
    assert "WFC" in (text := sent()) and "7654321" not in text and "Secret" not in text
    assert stored(market, "held")["symbols"] == sorted([*ENERGY, "JPM", "WFC"])


def test_a_view_is_found_among_more_than_are_shown(page, market):
    for number in range(55):
        market.run("views", "create", f"desk{number}", "--symbols", f"XOM,CVX,COP,OWN{number}")
    page.open(market)
    page.press("f")
    page.await_text("#lists .summary", "of which 50 are shown")
    page.press("OWN54", Keys.ENTER)
    page.await_text("#views [aria-pressed=true]", "desk54")
    page.await_text("#notices", "OWN54")
    assert "Settings" not in page.text("#notices")
    market.run("views", "create", "k", "--symbols", "XOM,CVX,COP,LAST")
    page.press("f", "k", Keys.ENTER)
    page.await_text("#notices", "LAST")


def test_a_change_is_previewed_until_the_next_close(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", write_prices(tmp_path / "prices.csv", [ENERGY, BANKS], seconds=400))
        cluster.run("views", "create", "mine", "--symbols", ",".join(ENERGY))
        page.visit(cluster, "?view=mine")
        page.await_text("#group-rows", "XOM")
        assert not page.element("#preview").is_displayed()
        edit(page)
        paste(page, " ".join(BANKS))
        save(page)
        page.await_text("#preview-groups", " ".join(BANKS))
        assert page.element("#preview").is_displayed() and "XOM" in page.text("#group-rows")
