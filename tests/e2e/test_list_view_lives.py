"""What is said of a list view's versions that have no result, and of requests that come late."""

import contextlib
import json
import os
import signal
import socket

import pytest
import websockets
from e2e.test_list_view_api import SMALL, ask, assert_unbroken, covered, get, listen, of_type, put

from support import LocalCluster, json_lines, wait_for
from support.cluster import frozen
from support.made_market import START, names_of, noise, prices_of, write_quotes
from support.small_market import BANKS, ENERGY, start_feed


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("live"), *SMALL) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(cluster.latest)
        yield cluster


def sealed(cluster):
    return json.loads(cluster.run("settings", "--json").stdout)["after_version"]


def cause(cluster, view, version):
    return ask(cluster, "GET", f"/v1/results/{version}?view={view}")[1].get("cause")


def test_versions_in_force_that_no_judge_reached_are_never_computed(live):
    for name in ("dropped", "remade"):
        put(live, name, ENERGY)
        wait_for(lambda: live.latest(name))
    state = {}

    def drop_while_the_judges_are_away(messages):
        if "missed" not in state and of_type(messages, "result"):
            with frozen(live.nodes("judge")):
                state["missed"] = sealed(live) + 2
                wait_for(lambda: sealed(live) >= state["missed"])
                for name in ("dropped", "remade"):
                    assert ask(live, "DELETE", f"/v1/views/{name}")[0] == 204
                state["absent"] = sealed(live) + 1
                assert cause(live, "dropped", state["missed"]) == "never computed"
                wait_for(lambda: sealed(live) > state["absent"])
                put(live, "remade", BANKS)
        return messages[-1].get("reason") == "view not in force"

    messages = listen(live, "view=dropped", drop_while_the_judges_are_away)
    assert_unbroken(messages)
    assert state["missed"] <= covered(messages)[-1] < state["absent"]
    assert {each["reason"] for each in of_type(messages, "skipped")} == {"pipeline behind"}

    wait_for(lambda: (live.latest("remade") or {"version": 0})["version"] > state["absent"])
    assert cause(live, "dropped", state["absent"]) == "view not in force"
    assert cause(live, "remade", state["missed"]) == "never computed"
    assert cause(live, "remade", state["absent"]) == "view not in force"


def test_a_request_whose_caller_hung_up_does_not_bring_a_dropped_view_back(live):
    path, body = "/v1/views/book", {"symbols": ENERGY, "shares": ["everyone"]}
    publishers = get(live, "/v1/cluster")["publishers"]
    port, text = int(publishers[1].rsplit(":", 1)[1]), json.dumps(body)
    request = (f"PUT {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nIf-None-Match: *\r\n"
               f"Content-Length: {len(text)}\r\n\r\n{text}")
    assert ask(live, "GET", path, publisher=1)[0] == 404
    with socket.create_connection(("127.0.0.1", port)) as given_up:
        with frozen(live.nodes("publisher")[1:2]):
            given_up.sendall(request.encode())
            given_up.shutdown(socket.SHUT_WR)
            assert ask(live, "PUT", path, body, If_None_Match="*")[0] == 201
            assert ask(live, "DELETE", path)[0] == 204
        assert given_up.recv(12) == b"HTTP/1.1 503"
    assert ask(live, "GET", path)[0] == 404


def test_a_window_is_refused_if_the_views_that_inherit_it_would_not_fit(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        cluster.run("views", "list")
        # The judges' room counts only once they have made themselves known.
        put(cluster, "first", names_of(40))
        last = feed_day(cluster, 0)
        wait_for(lambda: cluster.get(f"/v1/results/{last}?view=first")[0] == 200)
        symbols = [f"S{number}" for number in range(3000)]
        cluster.file.write_text(cluster.file.read_text().replace("window = 60", "window = 3000"))
        for number in range(1000):
            if ask(cluster, "PUT", f"/v1/views/v{number}", {"symbols": symbols})[0] != 201:
                break
        refused = cluster.run("settings", "--apply", check=False)
        assert refused.returncode == 1 and "inherit" in refused.stderr


def give_the_market(cluster, name):
    text = cluster.file.read_text()
    cluster.file.write_text(text.replace("[tuning]", f'[[views]]\nname = "{name}"\n\n[tuning]'))
    cluster.run("settings", "--apply")


def test_a_stream_is_closed_when_the_market_takes_its_views_name(live):
    put(live, "passed", ENERGY)
    steps = [("result", lambda: live.run("views", "drop", "passed")),
             ("view not in force", lambda: give_the_market(live, "passed"))]

    def act(messages):
        if steps and steps[0][0] == messages[-1].get("reason", messages[-1]["type"]):
            steps.pop(0)[1]()
        return False

    with pytest.raises(websockets.ConnectionClosed):
        listen(live, "view=passed", act)
    assert not steps
    again = listen(live, "view=passed", lambda messages: of_type(messages, "result"))
    assert again[-1]["instruments"] > len(ENERGY)


def feed_day(cluster, day):
    """Returns its last version."""
    prices = prices_of(noise(70, 40, day))
    prices.index = range(START + 1000 * day, START + 1000 * day + len(prices))
    cluster.run("feed", write_quotes(cluster.folder / f"{day}.csv", prices))
    return prices.index[-1] + 1


def replayed_size(cluster, view, first, last):
    replay = cluster.run("replay", "--view", view, "--from", first, "--to", last, "--json")
    return json_lines(replay.stdout)[0]["instruments"]


def test_a_replay_up_to_an_evening_ignores_what_was_changed_overnight(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        cluster.run("views", "list")
        for name in ("changed", "passed"):
            put(cluster, name, names_of(40)[:10])
        last = feed_day(cluster, 0)
        for name in ("changed", "passed"):
            wait_for(lambda: cluster.get(f"/v1/results/{last}?view={name}")[0] == 200)
        put(cluster, "changed", names_of(40)[:20])
        cluster.run("views", "drop", "passed")
        give_the_market(cluster, "passed")
        feed_day(cluster, 1)
        for name in ("changed", "passed"):
            assert replayed_size(cluster, name, last, last + 100) == 10


def test_a_version_that_no_judge_reached_replays_by_a_definition_since_dropped(live):
    names = "changed", "new"
    put(live, "changed", ENERGY[:3])
    wait_for(lambda: live.latest("changed"))
    with frozen(live.nodes("judge")):
        version = max(put(live, name, ENERGY)["first_version"] for name in names)
        wait_for(lambda: sealed(live) > version)
        for name in names:
            live.run("views", "drop", name)
            put(live, name, ENERGY + BANKS)
    for name in names:
        assert replayed_size(live, name, version, version) == len(ENERGY)


def test_status_counts_the_lists_that_get_no_result_and_names_none(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        start_feed(cluster, history_s=0)
        cluster.run("views", "create", "secret", "--symbols", ",".join(ENERGY))
        wait_for(lambda: cluster.latest("secret"))
        with frozen(cluster.nodes("judge")):
            wait_for(lambda: "lists (1)" in cluster.run("status", check=False).stdout)
            assert "secret" not in cluster.run("status", "--json", check=False).stdout
        cluster.run("status", "--wait", 60, "--expect", "results")


def test_a_starting_publisher_accepts_a_stream_of_several_views(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        publisher = cluster.nodes("publisher")[0]

        def is_starting():
            with contextlib.suppress(OSError):
                return cluster.get("/v1/cluster")[0] == 503

        with frozen(cluster.nodes("gateway")):
            os.kill(publisher["pid"], signal.SIGKILL)
            wait_for(lambda: not os.path.exists(f"/proc/{publisher['pid']}") and is_starting())
            messages = listen(cluster, "views=default,book",
                              lambda messages: len(of_type(messages, "stale")) == 2)
        assert {each["for"] for each in of_type(messages, "stale")} == {"default", "book"}


def test_a_value_that_equals_an_emerging_views_default_is_its_own(live):
    view = put(live, "own", ENERGY, emerging=True)
    own = {field: view[field] for field in ("threshold", "window")}
    stated = put(live, "own", ENERGY, emerging=True, **own)
    assert (stated["inherited"], stated["definition"]) == ([], view["definition"])
    live.run("views", "change", "own", "--no-emerging")
    assert own.items() <= get(live, "/v1/views/own").items()


def test_flags_that_were_given_outlast_a_spell_as_an_emerging_view(live):
    put(live, "flagged", ENERGY, market_neutral=True)
    for flag in ("--emerging", "--no-emerging"):
        live.run("views", "change", "flagged", flag)
    view = get(live, "/v1/views/flagged")
    assert (view["market_neutral"], view["robust"]) == (True, False)


def test_a_create_may_be_repeated_though_what_it_stated_was_not_recorded(live):
    view = put(live, "older", ENERGY, emerging=True)
    create = ["views", "create", "older", "--symbols", ",".join(ENERGY), "--emerging"]
    live.run(*create, "--robust", "--threshold", view["threshold"], "--window", view["window"])
    assert "already" in live.run(*create, "--no-robust", check=False).stderr
    assert get(live, "/v1/views/older")["revision"] == view["revision"]


def test_the_members_of_a_lists_group_are_active_without_a_slot(tmp_path):
    returns = noise(100, 4)
    returns[:, 1:] = returns[:, 1:2]
    returns[:84, 1:] = 0
    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        names = names_of(4)[1:]
        cluster.run("views", "create", "own", "--symbols", ",".join([*names, "NO"]), "--window", 20)
        cluster.run("feed", write_quotes(tmp_path / "quotes.csv", prices_of(returns)))
        version = sealed(cluster)
        assert get(cluster, f"/v1/results/{version}?view=own")["groups"][0]["members"] == names
        assert get(cluster, f"/v1/symbols?view=own&version={version}")["active"] == names
