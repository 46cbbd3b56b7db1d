"""List views over HTTP, on real processes: changes, streams and history."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
import websockets

from reference import Rules, answers, read_returns
from reference.lists import ListWindow, view_of
from support import LocalCluster, wait_for
from support.api import ask, get
from support.cluster import frozen
from support.made_market import START, link, names_of, noise, prices_of, write_quotes
from support.small_market import BANKS, ENERGY, start_feed

SMALL = ["--searchers", 1, "--window", 60, "--min-moves", 5]


def put(cluster, name, symbols, **fields):
    status, view, _ = ask(cluster, "PUT", f"/v1/views/{name}", {"symbols": symbols, **fields})
    assert status in (200, 201), view
    return view


def listen(cluster, query, is_done):
    """The messages until `is_done` says so of them. It may act on the cluster."""

    async def read():
        messages = []
        async with websockets.connect(f"ws://127.0.0.1:{cluster.port}/v1/stream?{query}") as stream:
            while not messages or not await asyncio.to_thread(is_done, messages):
                messages.append(json.loads(await stream.recv()))
        return messages

    return asyncio.run(asyncio.wait_for(read(), 90))


def of_type(messages, kind):
    return [message for message in messages if message["type"] == kind]


def covered(messages):
    spans = [m for m in messages if m["type"] in ("result", "skipped")]
    ends = [(m.get("from", m.get("version")), m.get("to", m.get("version"))) for m in spans]
    return [version for first, last in ends for version in range(first, last + 1)]


def assert_unbroken(messages):
    versions = covered(messages)
    assert versions == list(range(versions[0], versions[-1] + 1))


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("live"), *SMALL) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(lambda: (cluster.latest() or {"late": True})["late"] is False)
        yield cluster


def test_a_change_is_honoured_by_the_other_publisher_and_can_be_repeated(live):
    path, body = "/v1/views/energy", {"symbols": ENERGY[::-1] + ["NONE"], "threshold": 0.55}
    status, made, headers = ask(live, "PUT", path, body, If_None_Match="*")
    assert (status, headers["ETag"]) == (201, f'"{made["revision"]}"')
    assert (made["symbols"], made["inherited"]) == (sorted(body["symbols"]), ["window"])
    assert ask(live, "GET", path, publisher=1)[:2] == (200, made)
    assert ask(live, "PUT", path, body, 1, If_None_Match="*")[:2] == (200, made)

    result = wait_for(lambda: live.latest("energy"))
    assert [group["members"] for group in result["groups"]] == [ENERGY]
    assert (result["definition"], result["unknown_symbols"]) == (made["definition"], ["NONE"])
    assert result["proven"] and not result["warming_up"]

    fewer, tag = {"symbols": ENERGY[:4]}, headers["ETag"]
    for _ in range(2):
        status, changed, _ = ask(live, "PUT", path, fewer, 1, If_Match=tag)
        assert status == 200 and changed["definition"] > made["definition"]
    assert ask(live, "PUT", path, body, If_Match=tag)[1]["cause"] == "changed"
    assert ask(live, "PUT", path, body, If_None_Match="*")[0] == 412
    assert ask(live, "DELETE", path, If_Match=tag)[0] == 412
    assert [ask(live, "DELETE", path, publisher=n)[0] for n in (1, 0)] == [204, 204]
    assert ask(live, "GET", path)[1]["cause"] == "no such view"


@pytest.mark.parametrize(
    "name, body, status, words",
    [
        ("a", {"symbols": BANKS, "treshold": 0.5}, 400, "treshold"),
        ("a", {"symbols": BANKS, "threshold": 1.5}, 400, "threshold"),
        ("a", {"symbols": BANKS, "window": 2.5}, 400, "window"),
        ("a", {"symbols": BANKS, "shares": ["bob"]}, 400, "user:NAME"),
        ("a", {"symbols": [1]}, 400, "strings"),
        ("a", {"robust": True}, 400, "symbols"),
        ("a", b"[" * 10_000, 400, "JSON"),
        ("a", b'{"symbols":["A",]}', 400, "JSON at byte 17"),
        ("a", b'\xef\xbb\xbf{"marked":1}', 400, "marked"),
        ("a%20b", {"symbols": BANKS}, 400, "letters"),
        ("a?colour=red", {"symbols": BANKS}, 400, "colour"),
        ("default", {"symbols": BANKS}, 409, "name taken"),
        ("a", {"symbols": [f"S{i}" for i in range(10_001)]}, 413, '"limit": "symbols"'),
        ("a", b" " * (8 << 20), 413, '"limit": "body"'),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_bad_view_is_refused_with_the_cause(live, name, body, status, words):
    got, error, _ = ask(live, "PUT", f"/v1/views/{name}", body)
    assert got == status and words in json.dumps(error)
    assert ask(live, "GET", "/v1/latest?view=a")[0] == 404


def test_changes_at_both_publishers_at_once_are_all_made_and_can_be_found(live):
    def make(number):
        body = {"symbols": BANKS + [f"OWN{number}"]}
        return ask(live, "PUT", f"/v1/views/Crowd-{number:02}", body, number % 2)[0]

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(make, range(24))) == {201}
    found = get(live, "/v1/views?search=crowd&limit=2")
    assert ([view["name"] for view in found["views"]], found["total"]) == (
        ["Crowd-00", "Crowd-01"],
        24,
    )
    assert [view["id"] for view in get(live, "/v1/views?search=OWN7")["views"]] == ["Crowd-07"]

    names = ["default"] + [f"Crowd-{number:02}" for number in range(24)]
    (report,) = live.run("screens", "--json", "--seconds", 2, "--screens", 50, "--links", 2,
                         "--warm-up", 4, "--view", *names).stdout.splitlines()
    report = json.loads(report)
    assert (report["views"], report["disagreements"], report["missing"]) == (25, 0, 0)


def test_a_stream_follows_its_view_through_a_change_a_drop_and_a_return(live):
    first = put(live, "life", BANKS)
    made = {}

    def act(messages):
        last = messages[-1]
        if last.get("definition") == first["definition"] and "second" not in made:
            made["second"] = put(live, "life", ENERGY)
        elif "second" in made and last.get("definition") == made["second"]["definition"]:
            made["dropped"] = ask(live, "DELETE", "/v1/views/life")
        elif last.get("reason") == "view not in force" and "third" not in made:
            newest = live.latest()["version"]
            wait_for(lambda: (live.latest() or {}).get("version", 0) > newest + 2)
            made["third"] = put(live, "life", BANKS + ENERGY)
        return "third" in made and last.get("definition") == made["third"]["definition"]

    messages = listen(live, "view=life&settings=true&groups_first=true", act)
    assert_unbroken(messages)
    assert "view not in force" in [skip["reason"] for skip in of_type(messages, "skipped")]
    sizes = [[view.get("size") for view in told["views"]] for told in of_type(messages, "settings")]
    assert sizes == [[None, 5], [None, 6], [None], [None, 11]]
    results = of_type(messages, "result")
    assert all("digest" in result for result in results) and not of_type(messages, "graph")
    assert [group["members"] for group in results[-1]["groups"]] == [ENERGY, BANKS]


def test_one_connection_follows_many_views_and_resumes_each(live):
    put(live, "one", BANKS)
    put(live, "two", ENERGY)
    start = wait_for(lambda: live.latest("two"))["version"]
    wait_for(lambda: (live.latest() or {}).get("version", 0) > start + 3)
    names = ["default", "one", "two"]

    def parts(messages):
        return [[m for m in messages if m.get("for") == name] for name in names]

    query = f"views={','.join(names)}&after=,{start + 1},{start}"
    messages = listen(live, query, lambda all: min(len(covered(p)) for p in parts(all)) >= 2)
    for name, part in zip(names, parts(messages)):
        assert_unbroken(part)
        assert {result["view"] for result in of_type(part, "result")} == {name}
    assert [covered(part)[0] for part in parts(messages)[1:]] == [start + 2, start + 1]
    assert "not kept" not in [skip["reason"] for skip in of_type(messages, "skipped")]
    with pytest.raises(websockets.InvalidHandshake, match="404"):
        listen(live, "views=one,nothing", bool)


def test_a_list_view_is_stale_while_no_judge_runs(live):
    put(live, "stalled", BANKS)
    wait_for(lambda: live.latest("stalled"))
    with frozen(live.nodes("judge")):
        wait_for(lambda: not live.latest("stalled"))
        status, stale, _ = ask(live, "GET", "/v1/latest?view=stalled", publisher=1)
        assert (status, stale["reason"]) == (503, "no new version")
    after = stale["last_version"]
    messages = listen(live, f"view=stalled&after={after}", lambda all: of_type(all, "result"))
    assert_unbroken(messages)
    assert covered(messages)[0] == after + 1


def test_history_is_that_of_the_definition_of_its_time_also_after_a_drop(tmp_path):
    returns = noise(160, 40)
    link(returns, slice(0, 8), 0.8)
    link(returns, slice(20, 26), 0.8)
    prices, names = prices_of(returns), names_of(40)
    truth = read_returns(write_quotes(tmp_path / "all.csv", prices), Rules(window=60, min_moves=5))
    kinds = {"plain": {}, "neutral": {"market_neutral": True, "robust": True, "window": 40}}

    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        eras = []
        for since, until, symbols in (0, 100, names[2:30]), (100, 160, names[:24]):
            views = [put(cluster, name, symbols, **kind) for name, kind in kinds.items()]
            assert views[0]["first_version"] == (since and START + since + 1)
            cluster.run("feed", write_quotes(tmp_path / f"{since}.csv", prices[since:until]))
            for view in views:
                path = f"/v1/results/{START + until}?view={view['name']}"
                wait_for(lambda: cluster.get(path)[0] == 200)
                eras.append((view, START + until))
        assert ask(cluster, "DELETE", "/v1/views/plain")[0] == 204

        for view, version in eras:
            query = f"view={view['name']}"
            window = ListWindow(truth, version, view_of(view), view["symbols"])
            result = get(cluster, f"/v1/results/{version}?{query}")
            assert result["definition"] == view["definition"] and result["groups"]
            window.check(result)
            group = result["groups"][0]["id"]
            detail = get(cluster, f"/v1/results/{version}/groups/{group}?{query}")
            answers.check_detail(window, detail)
            related = get(cluster, f"/v1/related?version={version}&symbol=S003&{query}")
            answers.check_related(window, result, related)
            followers = get(cluster, f"/v1/results/{version}/followers?{query}")
            answers.check_followers(window, result, followers)
            symbols = get(cluster, f"/v1/symbols?version={version}&{query}")
            assert symbols["active"] == view["symbols"]
            table = cluster.get(f"/v1/results/{version}?{query}&format=csv")[1]
            assert f",{view['name']},1,{group}," in table
            sizes = get(cluster, f"/v1/sizes?to={version}&{query}")["sizes"]
            assert sizes[-1]["version"] == version
            assert get(cluster, f"/v1/events?to={version}&{query}")["view"] == view["name"]
        extent = get(cluster, "/v1/range?view=plain")
        assert (extent["last"], extent["in_force"]) == (START + 160, False)
        assert ask(cluster, "GET", "/v1/latest?view=plain")[1]["reason"] == "view not in force"


def test_a_change_is_previewed_while_no_window_closes(tmp_path):
    returns = noise(100, 40)
    link(returns, slice(0, 8), 0.8)
    link(returns, slice(20, 26), 0.8)
    quotes, names = write_quotes(tmp_path / "all.csv", prices_of(returns)), names_of(40)
    truth = read_returns(quotes, Rules(window=60, min_moves=5))
    newest = f"/v1/results/{START + 100}?view=mine"
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("feed", quotes)
        wait_for(lambda: cluster.get(f"/v1/results/{START + 100}")[0] == 200)
        put(cluster, "mine", names[:10])
        wait_for(lambda: cluster.get(newest)[0] == 200)
        result = get(cluster, newest)
        for symbols, kind in (names[15:], {}), (names[2:], {"market_neutral": True}):
            view = put(cluster, "mine", symbols, **kind)
            preview = get(cluster, "/v1/preview?view=mine")
            assert (preview["definition"], preview["version"]) == (view["definition"], START + 100)
            assert names[20:26] in [group["members"] for group in preview["groups"]]

            twin = put(cluster, f"twin-{len(symbols)}", symbols, **kind)
            path = newest.replace("mine", twin["name"])
            wait_for(lambda: cluster.get(path)[0] == 200)
            same = get(cluster, path)
            ListWindow(truth, START + 100, view_of(twin), symbols).check(same)
            assert preview["groups"] == [
                {key: group[key] for key in ("members", "mean_correlation")}
                for group in same["groups"]
            ]
        assert get(cluster, newest) == result
        assert ", ".join(names[20:26]) in cluster.run("views", "preview", "mine").stdout
        assert cluster.get("/v1/preview")[0] == 400
