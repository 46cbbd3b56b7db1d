"""What a newcomer types by mistake gets an answer that says what to type instead."""

import subprocess

import pytest

from support import BINARY, LocalCluster, comove, json_lines
from support.planned import PlannedCluster


@pytest.fixture
def quotes(tmp_path):
    path = tmp_path / "quotes.csv"
    rows = [f"{1_644_611_395 + i},A,{100 + i},{101 + i}\n" for i in range(10)]
    path.write_text("ts,symbol,bid,ask\n" + "".join(rows))
    return path


def refusal(*arguments):
    done = comove(*arguments, check=False)
    assert done.returncode != 0 and not done.stdout
    return done.stderr


@pytest.mark.parametrize("arguments", [[], ["wach"]])
def test_no_known_command_lists_the_commands(arguments):
    assert "watch" in refusal(*arguments)


def test_a_folder_in_place_of_the_cluster_file(tmp_path):
    assert str(tmp_path / "cluster.toml") in refusal("watch", "--cluster", tmp_path)
    (tmp_path / "hosts").write_text("127.0.0.1\n")
    plan = ["plan", "--hosts", tmp_path / "hosts", "--out", tmp_path]
    assert str(tmp_path / "cluster.toml") in refusal(*plan)


def test_a_window_too_short_for_the_default_moves(tmp_path):
    assert "--min-moves" in refusal("up", "--data", tmp_path, "--window", 10)


def test_a_file_has_no_views_to_choose_from(quotes):
    assert "--view requires --cluster" in refusal("replay", quotes, "--view", "neutral")


@pytest.mark.parametrize(
    "time", [1_644_611_400, "2022-02-11 20:30:00Z", "2022-02-11T20:30Z", "2022-02-11T15:30-05:00"]
)
def test_a_version_can_be_written_as_a_time(quotes, time):
    results = json_lines(comove("replay", quotes, "--json", "--from", time, "--to", time).stdout)
    assert [result["version"] for result in results] == [1_644_611_400]


def test_a_time_needs_its_zone(quotes):
    assert "with its zone" in refusal("replay", quotes, "--from", "2022-02-11T15:30")


def test_feed_says_why_it_waits_and_carries_on_once_the_cluster_is_back(tmp_path, quotes):
    with LocalCluster(tmp_path / "data", "--searchers", 0) as cluster:
        cluster.stop()
        command = [BINARY, "feed", quotes, "--json", "--cluster", cluster.file]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(command, **pipes) as feed:
            assert "Connection refused" in next(line for line in feed.stderr if "waiting" in line)
            cluster.start()
            assert json_lines(feed.stdout.read())[-1]["acked"] == 10


def test_a_live_feed_says_when_it_loses_the_cluster_and_when_it_has_it_again(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 0) as cluster:
        command = ["timeout", "60", BINARY, "gen", "--profile", "small", "--cluster", cluster.file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as gen:
            assert any("live, after" in line for line in gen.stderr)
            cluster.stop()
            assert "Connection refused" in next(line for line in gen.stderr if "waiting" in line)
            cluster.start()
            assert any("moving again" in line for line in gen.stderr)
            gen.terminate()


def test_a_wrong_feed_token_is_not_waited_out(tmp_path, quotes):
    with PlannedCluster(tmp_path / "data") as cluster:
        for token in ("feed.token", "node.token"):
            (cluster.folder / "credentials" / token).write_text("0" * 64)
        done = cluster.run("feed", quotes, check=False, timeout=30)
    assert done.returncode == 1 and "feed token" in done.stderr


def test_export_says_why_it_cannot_read_the_log(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 0) as cluster:
        cluster.stop()
        done = cluster.run("export", "quotes", check=False, timeout=30)
    assert done.returncode == 1 and "Connection refused" in done.stderr


def test_watch_says_why_it_has_no_publisher(tmp_path):
    with LocalCluster(tmp_path / "data", "--searchers", 0) as cluster:
        cluster.stop()
        command = ["timeout", "20", BINARY, "watch", "--cluster", cluster.file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as watch:
            first_line = watch.stderr.readline()
            watch.terminate()
    assert "Connection refused" in first_line
