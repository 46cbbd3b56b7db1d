"""Every answer about a range has its gaps, and every answer about the present says if it is old."""

import re
from pathlib import Path

import pytest

from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.made_market import START, link, noise, prices_of, write_quotes

MANUAL = (Path(__file__).parents[2] / "docs" / "openapi.yaml").read_text()
ROUTES = {text.split(":")[0]: text
          for text in MANUAL.split("\ncomponents:")[0].split("\n  /v1/")[1:]}
NAMES = ["A+", "B+", "C+", "D", "E"]
# Alerts and gains rest on no view's results. The report has notes for what its parts lack.
OF_NO_RESULTS = {"inbox", "pnl", "report"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The view `mine` is not in force from step 60 to step 120, and the feed has ended."""
    folder = tmp_path_factory.mktemp("history")
    returns = noise(180, len(NAMES))
    link(returns, slice(0, 3), 0.95)
    prices = prices_of(returns).set_axis(NAMES, axis=1)
    with LocalCluster(folder, "--searchers", 1, "--window", 30, "--min-moves", 5) as running:
        for first, method in (0, "PUT"), (60, "DELETE"), (120, "PUT"):
            body = {"symbols": NAMES} if method == "PUT" else None
            assert ask(running, method, "/v1/views/mine", body)[0] < 300
            quotes = write_quotes(folder / f"{first}.csv", prices[first:first + 60])
            running.run("feed", quotes, "--line", "bars")
        yield running


def needs(path):
    return "&symbol=A%2B" if path in ("groups", "related") else ""


def test_every_route_of_a_range_lists_its_gaps(cluster):
    paths = {path for path, text in ROUTES.items() if 'parameters/from"' in text} - OF_NO_RESULTS
    assert paths >= {"groups", "events"}
    for path in paths:
        span = f"from={START + 50}&to={START + 150}"
        answer = get(cluster, f"/v1/{path}?view=mine&{span}{needs(path)}")
        absent = [gap for gap in answer["gaps"] if gap["cause"] == "view not in force"]
        assert [(gap["from"] - START, gap["to"] - START) for gap in absent] == [(61, 119)], path


def test_no_route_passes_off_old_figures_as_the_present(cluster):
    wait_for(lambda: ask(cluster, "GET", "/v1/latest?view=mine")[0] == 503)
    marked = set()
    for path, text in ROUTES.items():
        if not re.fullmatch(r"[a-z]+", path) or 'parameters/view"' not in text:
            continue
        status, answer, _ = ask(cluster, "GET", f"/v1/{path}?view=mine{needs(path)}")
        if status == 200 and "to" not in answer and {"groups", "with"} & set(answer):
            assert answer["stale"] is True, path
            marked.add(path)
    assert marked == {"preview", "related"}
    assert "stale" not in get(cluster, f"/v1/related?symbol=D&version={START + 180}")
    assert "STALE" in cluster.run("views", "preview", "mine").stdout


def test_the_command_passes_on_the_gaps_and_a_plus(cluster):
    done = cluster.run("groups", "A+", "B+", "--view", "mine", "--json")
    later, earlier = json_lines(done.stdout)
    assert (earlier["to"], later["from"]) == (START + 60, START + 120)
    assert "nothing is known" in done.stderr and "view not in force" in done.stderr
    assert "in the other versions" in cluster.run("groups", "A+", "D", "--view", "mine").stdout


def test_the_report_notes_when_its_view_was_not_in_force(cluster):
    report = get(cluster, f"/v1/report?view=mine&from={START + 50}&to={START + 150}")
    assert any("view not in force" in note for note in report["notes"])


def test_the_schema_has_the_cause_of_each_missing_thing(cluster):
    (causes,) = re.findall(r"enum: \[(other cluster[^]]*)\]", MANUAL)
    for kind in "views", "books", "rules", "destinations":
        assert ask(cluster, "GET", f"/v1/{kind}/absent")[1]["cause"] in re.split(r",\s+", causes)


def test_a_spreadsheet_cannot_convert_the_name_of_a_book(cluster):
    assert ask(cluster, "PUT", "/v1/books/0700", {"positions": {"D": 1}})[0] == 201
    wait_for(lambda: "\n\"'0700\"," in cluster.get("/v1/pnl?format=csv&positions=now")[1])


def test_a_lists_past_active_symbols_stay_though_its_result_cannot_name_the_unknown(tmp_path):
    prices = prices_of(noise(80, 3)).set_axis(["A", "B", "ZNEW"], axis=1)
    body = {"symbols": ["A", "B", *(f"N{n}" for n in range(149)), "ZNEW"]}
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 30) as running:
        assert ask(running, "PUT", "/v1/views/mine", body)[0] < 300
        for first, names in (0, ["A", "B"]), (40, ["A", "B", "ZNEW"]):
            quotes = write_quotes(tmp_path / f"{first}.csv", prices[first:first + 40][names])
            running.run("feed", quotes, "--line", "bars")
        wait_for(lambda: ask(running, "GET", f"/v1/results/{START + 79}?view=mine")[0] == 200)
        for step, active in (35, ["A", "B"]), (79, ["A", "B", "ZNEW"]):
            assert get(running, f"/v1/symbols?view=mine&version={START + step}")["active"] == active
