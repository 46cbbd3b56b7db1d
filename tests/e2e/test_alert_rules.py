"""Rules, the inbox and delivery, on real processes."""

import base64
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.api import ask, get
from support.made_market import START, link, noise, prices_of, write_quotes
from support.small_market import BANKS, ENERGY, start_feed
from support.webhook import Webhook, signature

SECRET = "sixteen characters or more"
CROWDED = {"when": "share", "book": "alpha", "above": 0.5}


def put(cluster, path, body):
    status, answer, _ = ask(cluster, "PUT", f"/v1/{path}", body)
    assert status in (200, 201), answer
    return answer


def inbox(cluster, rule, kind="share"):
    alerts = get(cluster, "/v1/alerts?after=0&limit=5000")["alerts"]
    return [alert for alert in alerts if (alert["rule"], alert["kind"]) == (rule, kind)]


def name_webhook(cluster, name, hook):
    put(cluster, f"destinations/{name}", {"kind": "webhook", "url": hook.url, "secret": SECRET})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("alerts"), *flags) as running:
        wait_for(lambda: running.get("/v1/cluster")[0] == 200)
        put(running, "books/alpha", {"positions": {"XOM": 6e6, "CVX": 2e6, "JPM": -2e6}})
        put(running, "rules/early", CROWDED)
        start_feed(running)
        wait_for(lambda: inbox(running, "early"))
        yield running


def test_a_backfill_raises_nothing(cluster):
    (alert,) = inbox(cluster, "early")
    assert alert["version"] >= get(cluster, "/v1/rules/early")["first_version"]
    assert (alert["value"], alert["sample"]) == (0.8, ENERGY[:4])
    assert alert["text"].endswith("(APA, COP, CVX, EOG and 2 more) holds 80.0% of alpha")


def test_no_rule_is_made_for_a_destination_that_is_dropped_at_that_moment(cluster):
    rule = {"when": "move", "above": 100, "to": ["brief"]}
    requests = [("PUT", "/v1/rules/racer", rule), ("DELETE", "/v1/destinations/brief")]
    with Webhook() as hook, ThreadPoolExecutor(2) as pool:
        for _ in range(30):
            name_webhook(cluster, "brief", hook)
            requests.reverse()
            statuses = sorted(pool.map(lambda it: ask(cluster, *it)[0], requests))
            assert statuses in ([201, 409], [204, 404])
            ask(cluster, "DELETE", "/v1/rules/racer")
    ask(cluster, "DELETE", "/v1/destinations/brief")


def test_rules_on_a_list_view_give_the_figures_of_its_results(cluster):
    put(cluster, "views/desk", {"symbols": ENERGY + BANKS})
    put(cluster, "rules/touchy", CROWDED | {"view": "desk", "when": "sensitivity", "above": 2000})
    put(cluster, "rules/move", {"view": "desk", "when": "move", "above": 0.1, "symbols": ["GS"]})
    alert = wait_for(lambda: inbox(cluster, "touchy", "sensitivity"))[0]
    path = f"/v1/results/{alert['version']}/groups/{alert['group']}/exposure?view=desk"
    books = {book["name"]: book for book in get(cluster, path)["books"]}
    assert alert["value"] == pytest.approx(books["alpha"]["gain_per_sd"])
    move = wait_for(lambda: inbox(cluster, "move", "move"))[0]
    groups = get(cluster, f"/v1/results/{move['version']}?view=desk")["groups"]
    (banks,) = [group for group in groups if "GS" in group["members"]]
    assert (move["group"], move["other_groups"]) == (banks["id"], [])
    assert move["value"] == pytest.approx(banks["move_sd"], abs=0.0051)


def test_a_trade_fires_a_rule_and_the_loss_of_its_book_is_told(cluster):
    put(cluster, "books/beta", {"positions": {"XOM": 1, "JPM": 1, "KO": 1}})
    put(cluster, "rules/traded", CROWDED | {"book": "beta"})
    book = ask(cluster, "PATCH", "/v1/books/beta", {"positions": {"JPM": 8}}, publisher=1)[1]
    (alert,) = wait_for(lambda: inbox(cluster, "traded"))
    assert alert["version"] >= book["first_version"] and alert["value"] == 0.8
    assert alert not in get(cluster, f"/v1/alerts?after={alert['id']}")["alerts"]
    ask(cluster, "DELETE", "/v1/books/beta")
    wait_for(lambda: inbox(cluster, "traded", "interrupted"))
    assert get(cluster, "/v1/rules/traded")["fault"] == "no such book"
    wait_for(lambda: "1 (no such book)" in cluster.run("status", check=False).stdout)
    stopped = cluster.run("status", check=False)
    assert stopped.returncode == 1 and "traded" not in stopped.stdout
    cluster.run("status", "--wait", 30, "--expect", "ready")
    put(cluster, "books/beta", {"positions": {"JPM": 1}})
    assert "fault" not in put(cluster, "rules/traded", CROWDED | {"book": "beta"})
    wait_for(lambda: len(inbox(cluster, "traded")) == 2)
    wait_for(lambda: "no such book" not in cluster.run("status", check=False).stdout)


def test_watch_takes_a_time_to_show_the_alerts_after(cluster):
    (early,) = inbox(cluster, "early")
    second = early["id"] // 10**6 + 1
    wait_for(lambda: time.time() > second + 1)
    put(cluster, "rules/later", CROWDED)
    shown = cluster.run("watch", "--alerts", "--json", "--count", 1, "--after", second).stdout
    assert json.loads(shown)["id"] > second * 10**6


def test_a_move_of_a_market_neutral_view_is_called_one_against_the_market(tmp_path):
    returns = noise(200, 40)
    link(returns, slice(0, 8), 0.9)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = "replay", path, "--window", 60, "--rule", '{"when":"move","above":1}'
    assert " against the market by " in comove(*replay, "--market-neutral").stdout
    assert "market" not in comove(*replay).stdout


def test_a_rule_that_cannot_fire_says_so(cluster):
    put(cluster, "views/short", {"symbols": ENERGY, "window": 50, "horizon": 5})
    rule = {"view": "short", "when": "move", "above": 1, "symbols": ["XOM", "XOMM"]}
    assert put(cluster, "rules/blind", rule)["unmatched"] == ["XOMM"]
    wait_for(lambda: inbox(cluster, "blind", "interrupted"))


def test_a_webhook_gets_a_signed_alert_while_others_fail_or_hang(cluster):
    with Webhook() as sound, Webhook(500) as failing, Webhook() as hanging:
        hanging.answers.clear()
        hooks = {"sound": sound, "failing": failing, "hanging": hanging}
        for name, hook in hooks.items():
            name_webhook(cluster, name, hook)
        put(cluster, "rules/sent", CROWDED | {"to": list(hooks)})
        (alert,) = wait_for(lambda: inbox(cluster, "sent"))
        wait_for(lambda: alert in sound.alerts())
        post = sound.posts[0]
        due = signature(SECRET.encode(), post.headers, post.body)
        assert post.headers["webhook-signature"] == due

        words = "to failing: it answers 500"
        wait_for(lambda: words in cluster.run("status", check=False).stdout)
        shown = get(cluster, "/v1/destinations/failing")
        assert shown["waiting"] > 0 and SECRET not in str(shown)
        failing.status = 200
        hanging.answers.set()
        wait_for(lambda: alert in failing.alerts() and alert in hanging.alerts())
        wait_for(lambda: words not in cluster.run("status", check=False).stdout)


def test_a_webhook_is_signed_with_both_secrets_and_its_answers_are_heeded(cluster, tmp_path):
    key = bytes(range(32))
    (tmp_path / "new").write_text(f"whsec_{base64.b64encode(key).decode()}\n")
    (tmp_path / "old").write_text(SECRET)
    with Webhook(429) as hook:
        hook.retry_after = 3
        command = ("destinations", "put", "fussy", "--kind", "webhook", "--url", hook.url,
                   "--secret-file", tmp_path / "new", "--second-secret-file", tmp_path / "old")
        cluster.run(*command)
        put(cluster, "rules/fussy", CROWDED | {"to": ["fussy"]})
        wait_for(lambda: hook.refused_at)
        hook.status = 410
        wait_for(lambda: "destination fussy is gone" in cluster.run("status", check=False).stdout)
        assert hook.refused_at[1] - hook.refused_at[0] >= 3
        wait_for(lambda: cluster.run("status", "--expect", "ready", check=False).returncode == 1)

        hook.status = 200
        cluster.run(*command)
        post = wait_for(lambda: hook.posts)[0]
        assert post.headers["webhook-signature"].split() == [
            signature(each, post.headers, post.body) for each in (key, SECRET.encode())]
        cluster.run("status", "--wait", 30, "--expect", "ready")
        ask(cluster, "DELETE", "/v1/rules/fussy")


def test_alertmanager_gets_the_id_as_a_label(cluster):
    with Webhook() as manager:
        put(cluster, "destinations/pager", {"kind": "alertmanager", "url": manager.url + "/"})
        put(cluster, "rules/paged", CROWDED | {"to": ["pager"]})
        (alert,) = wait_for(lambda: inbox(cluster, "paged"))
        post = wait_for(lambda: [it for it in manager.posts if b"comove_share" in it.body])[0]
        sent = {it["labels"]["id"]: it for it in json.loads(post.body)}[str(alert["id"])]
        assert (post.path, sent["annotations"]["summary"]) == ("/api/v2/alerts", alert["text"])
        assert ask(cluster, "DELETE", "/v1/destinations/pager")[0] == 409


def test_an_unsent_alert_outlives_the_publisher_that_recorded_it(cluster):
    def holders():
        return [node for node in cluster.nodes("publisher") if "rules" in node["detail"]]

    with Webhook(503) as hook:
        name_webhook(cluster, "late", hook)
        put(cluster, "rules/kept", CROWDED | {"to": ["late"]})
        (alert,) = wait_for(lambda: inbox(cluster, "kept"))
        os.kill(wait_for(holders)[0]["pid"], signal.SIGKILL)
        hook.status = 200
        wait_for(lambda: alert in hook.alerts())
    cluster.run("status", "--wait", 60, "--expect", "up")
    wait_for(cluster.latest)
    put(cluster, "rules/later", CROWDED)
    wait_for(lambda: inbox(cluster, "later"))
    assert inbox(cluster, "kept") == [alert]


@pytest.mark.parametrize(
    "path, body, status, words",
    [
        ("rules", {"above": 1}, 400, "when must be one of"),
        ("rules", CROWDED | {"above": 25}, 400, "such as 0.25"),
        ("rules", {"when": "pnl", "above": 1, "symbols": ["XOM"]}, 400, "takes no symbols"),
        ("rules", {"when": "move", "above": -4}, 400, "either direction"),
        ("rules", {"when": "event", "events": ["died"]}, 400, "formed, grew, broke_up"),
        ("rules", CROWDED | {"book": "none"}, 404, "no book none"),
        ("rules", CROWDED | {"view": "none"}, 404, "no view none"),
        ("rules", CROWDED | {"to": ["none"]}, 404, "no destination none"),
        ("destinations", {"kind": "webhook", "url": "risk-hook"}, 400, "http or https"),
        ("destinations", {"kind": "webhook", "url": "http://hook.invalid"}, 400, "needs a secret"),
    ],
)
def test_a_bad_rule_or_destination_is_refused(cluster, path, body, status, words):
    given, error, _ = ask(cluster, "PUT", f"/v1/{path}/bad", body)
    assert given == status and words in error["reason"]


def replay_of(folder, returns):
    quotes = write_quotes(folder / "quotes.csv", prices_of(returns))
    return ["replay", quotes, "--window", 100, "--min-moves", 10, "--json"]


def test_a_crash_in_one_step_alerts_and_a_morning_after_a_night_does_not(tmp_path):
    returns = noise(150, 40)
    link(returns, slice(0, 12), 0.9)
    returns[:110] = 0
    returns[145] -= 40
    rule = '{"when":"move","above":5}'
    alerts = json_lines(comove(*replay_of(tmp_path, returns), "--rule", rule).stdout)
    assert [(it["version"] - START, it["size"]) for it in alerts] == [(146, 40)]


def test_a_replayed_rule_on_events_keeps_to_its_watched_names(tmp_path):
    returns = noise(420, 40)
    link(returns, slice(0, 12), 0.95, since=150, until=280)
    link(returns, slice(20, 32), 0.95, since=150, until=280)
    replay = replay_of(tmp_path, returns)
    events = json_lines(comove(*replay, "--events").stdout)
    rule = json.dumps({"when": "event", "symbols": [f"S0{n}" for n in range(24, 32)]})
    alerts = json_lines(comove(*replay, "--rule", rule).stdout)
    wanted = [(it["kind"], it["version"], it["id"]) for it in events if it["sample"][0] >= "S020"]
    assert [(it["kind"], it["version"], it["group"]) for it in alerts] == wanted
    assert {"formed", "broke_up"} <= {it["kind"] for it in alerts} and len(alerts) < len(events)


def test_four_deviations_alert_by_13_41_on_11_february_2022(market_data):
    fall, deadline = 1644604020, 1644604860
    flags = ["--step", 60, "--from", fall - 600, "--to", deadline, "--json"]
    closes = market_data / "us_1min_2022" / "close_wide.csv.gz"
    done = comove("replay", closes, *flags, "--rule", '{"when":"move","above":4}')
    assert [it for it in json_lines(done.stdout) if it["version"] > fall and it["value"] < -4]
