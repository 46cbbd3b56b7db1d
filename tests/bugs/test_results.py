import ssl
import urllib.error
import urllib.request

import numpy as np

from support import comove, json_lines, wait_for
from support.bugs import known_bug, promised
from support.made_market import link, noise, prices_of, write_quotes
from support.planned import PlannedCluster


@known_bug(73)
def test_a_cookie_is_refused_after_its_sign_out(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        context = ssl.create_default_context(cafile=tmp_path / "credentials" / "authority.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        origin = f"https://{cluster.nodes('publisher')[0]['host']}:{cluster.port}"

        def ask(method, path, **headers):
            try:
                request = urllib.request.Request(origin + path, None, headers, method=method)
                return opener.open(request, timeout=30)
            except urllib.error.HTTPError as error:
                return error

        token = f"Bearer {cluster.credential('view.token')}"
        wait_for(lambda: ask("GET", "/v1/cluster", Authorization=token).status == 200)
        cookie = ask("POST", "/v1/session", Authorization=token).headers["Set-Cookie"].split(";")[0]
        assert ask("DELETE", "/v1/session", Cookie=cookie).status == 204
        with promised():
            assert ask("GET", "/v1/cluster", Cookie=cookie).status == 401


@known_bug("of partial falls in a short window", always=False)
def test_groups_that_fall_to_the_markets_level_break_up_in_a_short_window(tmp_path):
    returns = noise(500, 60)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.65, until=300)
    returns = 0.3**0.5 * np.random.default_rng(7).standard_normal((500, 1)) + 0.7**0.5 * returns
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = comove("replay", path, "--json", "--events", "--window", 30, "--min-moves", 10)
    with promised():
        assert sum(event["kind"] == "broke_up" for event in json_lines(replay.stdout)) >= 3


@known_bug("fixesM-5", always=False)
def test_groups_that_never_change_do_not_break_up_at_a_long_horizon(tmp_path):
    returns = noise(3000, 50)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.6)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = comove("replay", path, "--json", "--events", "--horizon", 10, "--window", 120,
                    "--effort", 0.01)
    with promised():
        assert "broke_up" not in {event["kind"] for event in json_lines(replay.stdout)}
