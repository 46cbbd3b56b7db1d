"""Symbols come and go, junk arrives, and settings outgrow the machines."""

import re

from support import LocalCluster, comove, json_lines, wait_for

START = 1_700_000_000
FLAGS = ("--window", 6, "--min-moves", 3)


def write_market(path, seconds, symbols_at, junk=0):
    """All symbols move together. The junk comes in second 2, and half of it is priced 0."""
    rows = ["ts,symbol,bid,ask"]
    for second in range(seconds):
        price = 100 + second**2 % 7
        rows += [f"{START + second},{symbol},{price},{price}" for symbol in symbols_at(second)]
        if second == 2:
            rows += [f"{START + second},J{i},{i % 2},{i % 2}" for i in range(junk)]
    path.write_text("\n".join(rows) + "\n")
    return path


def test_churn_and_junk_block_no_listing_live_or_in_replay(tmp_path):
    def listed(second):
        return [f"S{second // 10}.{i}" for i in range(20)]

    market = write_market(tmp_path / "market.csv", 100, listed, junk=100_000)
    replayed = json_lines(comove("replay", market, *FLAGS, "--json").stdout)
    assert sorted(replayed[-1]["groups"][0]["members"]) == sorted(listed(99))
    assert replayed[-1]["instruments"] <= 40

    with LocalCluster(tmp_path / "data", "--searchers", 1, *FLAGS) as cluster:
        cluster.run("feed", market)
        path = f"/v1/results/{START + 100}"
        wait_for(lambda: cluster.get(path)[0] == 200)
        assert replayed[-1]["digest"] in cluster.get(path)[1]
        logged = json_lines(cluster.run("replay", "--to", START + 100, "--json").stdout)
        assert [r["digest"] for r in logged] == [r["digest"] for r in replayed]
        exported = [row.split(",") for row in cluster.run("export", "quotes").stdout.split()[1:]]
        names = [(int(ts) // 10**9 - START, name) for ts, name, *_ in exported if name[0] == "S"]
        assert names == [(second, name) for second in range(100) for name in listed(second)]
        # The log has given their numbers to others by the end.
        chosen = {"S0.0", "S3.5", "S6.7", "S9.19"}
        some = cluster.run("export", "quotes", "--symbols", ",".join(chosen)).stdout.split()[1:]
        assert [row.split(",") for row in some] == [row for row in exported if row[1] in chosen]


def test_settings_that_do_not_fit_are_refused_with_a_remedy(tmp_path):
    market = write_market(tmp_path / "market.csv", 3, lambda _: map(str, range(15000)))
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 3000) as cluster:
        cluster.run("feed", market)
        wait_for(lambda: cluster.get(f"/v1/results/{START + 3}")[0] == 200)
        text = cluster.file.read_text()
        views = "".join(f'[[views]]\nname = "v{i}"\n' for i in range(7))
        cluster.file.write_text(text + views)
        done = cluster.run("settings", "--apply", check=False)
        assert done.returncode != 0
        assert re.search("holds 14142 instruments, and there are 15000.*stripes = 2", done.stderr)
        assert "v0" not in cluster.run("settings").stdout

        cluster.file.write_text(text.replace("retention_bytes = 0", "retention_bytes = 5000"))
        done = cluster.run("settings", "--apply", check=False)
        assert done.returncode != 0
        assert re.search("not in force: retention_bytes = 5000.*restart", done.stderr)

        cluster.stop()
        cluster.file.write_text(text.replace("stripes = 1", "stripes = 2") + views)
        cluster.start()
        assert "v6" in cluster.run("settings", "--apply").stdout


def test_plan_refuses_too_few_stripes_and_defaults_to_trading_time_for_days(tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_text("127.0.0.1\n")

    def plan(name, *flags):
        done = comove("plan", "--hosts", hosts, "--out", tmp_path / name, *flags, check=False)
        return (tmp_path / name).read_text() if done.returncode == 0 else done.stderr

    assert "stripes = 3" in plan("a", "--instruments", 60_000, "--stripes", 1)
    assert not (tmp_path / "a").exists()
    assert "trading_time = true" in plan("b", "--step", 86400)
    assert "trading_time" not in plan("c", "--step", 86400, "--no-trading-time")
    assert "trading_time = true" in plan("d", "--trading-time")
    text = plan("e", "--view", "new,threshold=0.8,emerging,robust")
    assert re.search(r"0\.8\n.*\n.*\nwindow = 20\nrobust = true\nemerging = true", text)
