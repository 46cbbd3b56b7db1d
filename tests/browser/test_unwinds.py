"""A group's usual correlation, and the two sides of a residual view's group."""

import pytest
from e2e.test_residual import (  # noqa: F401
    FLAGS, LAST, LONGS, SHORTS, SYMBOLS, UNWOUND, market, model,
)

from support import LocalCluster, wait_for
from support.api import ask, get


@pytest.fixture(scope="module")
def cluster(market, model, tmp_path_factory):  # noqa: F811
    folder = tmp_path_factory.mktemp("unwinds")
    with LocalCluster(folder, *FLAGS, "--view", "plain", "--trading-time") as running:
        book = {"positions": dict.fromkeys(LONGS, 2e6) | dict.fromkeys(SHORTS, -1e6)}
        assert ask(running, "PUT", "/v1/books/crowded", book)[0] == 201
        running.run("factors", "load", model)
        longs = {"symbols": LONGS + SYMBOLS[30:50], "residual": True}
        assert ask(running, "PUT", "/v1/views/longs", longs)[0] == 201
        running.run("feed", market)
        yield running


def show(page, cluster, view, version):
    page.set_viewport(1920, 1080)
    page.visit(cluster, f"?view={view}&at={version}")
    wait_for(lambda: page.version() == version)
    return get(cluster, f"/v1/results/{version}?view={view}")["groups"]


def test_a_group_has_its_usual_correlation_and_says_what_that_rests_on(page, cluster):
    groups = show(page, cluster, "plain", LAST)
    assert page.element("#usual-heading").is_displayed()
    usual = [float(text) for text in page.texts("#group-rows .usual")]
    assert groups and usual == pytest.approx([it["usual_correlation"] for it in groups], abs=0.0051)
    assert "only 2 earlier days" in page.text("#facts")
    show(page, cluster, "plain", LAST - 2 * 86_400)
    assert not page.element("#usual-heading").is_displayed()
    assert "the window alone" in page.element("#jump-heading").get_attribute("title")


def test_an_unwind_has_two_sides(page, cluster):
    group = show(page, cluster, "unwinds", UNWOUND)[0]
    rising = [name for name in group["members"] if name not in group["falling"]]
    assert rising and set(rising) <= set(SHORTS) and set(group["falling"]) <= set(LONGS)
    sides = f"▲ {' '.join(rising)}  ▼ {' '.join(group['falling'])}"
    assert page.texts("#group-rows .sample")[0] == sides
    wait_for(lambda: page.texts("#members [data-side='▼'] .symbol") == group["falling"])
    page.await_text(".ranks .falling", f"+{2 * len(group['falling']):#.3g}M")
    assert page.text(".ranks .rising") == f"−{len(rising):#.3g}M"
    assert page.text(".ranks .unwind").startswith("−")


def test_a_name_that_falls_with_a_group_that_only_falls_moves_with_it(page, cluster):
    results = get(cluster, f"/v1/results?view=longs&from={UNWOUND - 1200}&to={UNWOUND + 1200}")
    version, group = next(
        (result["version"], group) for result in results["results"] for group in result["groups"]
        if group["falling"] == group["members"] and set(group["members"]) < set(LONGS))
    page.visit(cluster, f"?view=longs&at={version}&group={group['id']}")
    moving_with = wait_for(lambda: page.texts("#related .with .symbol"))
    assert set(LONGS) - set(group["members"]) <= set(moving_with)


def test_a_residual_list_view_is_made(page, cluster):
    show(page, cluster, "plain", LAST)
    for button in "#show-lists", "#new-list", "#list-robust", "#list-residual", "#list-name":
        page.click(button)
    page.press("mine")
    page.type("#list-symbols", " ".join(SYMBOLS[:30]))
    page.click("#list-save")
    wait_for(lambda: ask(cluster, "GET", "/v1/views/mine")[0] == 200)
    view = get(cluster, "/v1/views/mine")
    assert view["residual"] and not view["robust"]
