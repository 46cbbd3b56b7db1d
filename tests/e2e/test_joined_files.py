"""A folder whose files a line has carried one by one goes on once the user says from where."""

import time

import pytest

from support import LocalCluster, comove, json_lines
from support.faithful import SHORT_WINDOW
from support.vendor_files import START, save, text


def table(first, end, start=START, symbols=2):
    return text("ts,symbol,price", [f"{start + n},S{symbol},{100 + n % 7}"
                                    for n in range(first, end) for symbol in range(symbols)])


def days(tmp_path, count, seconds=10, **more):
    return save(tmp_path / "days", {f"{n}.csv": table(n * seconds, (n + 1) * seconds, **more)
                                    for n in range(count)})


def stored(cluster):
    return [row.rsplit(",", 1)[0] for row in cluster.run("export", "quotes").stdout.splitlines()]


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *SHORT_WINDOW) as running:
        yield running


@pytest.mark.parametrize("symbols, is_recent", [(2, False), (1000, False), (2, True)])
def test_a_folder_goes_on_after_its_files(cluster, tmp_path, symbols, is_recent):
    shape = {"symbols": symbols, "start": int(time.time()) - 55 if is_recent else START}
    folder = days(tmp_path, 3, **shape)
    for name in "0.csv", "1.csv", "2.csv":
        cluster.run("feed", folder / name)
    assert "Nothing was sent" in cluster.run("feed", folder, check=False).stderr
    each, after = 10 * symbols, ["--after", "stored"]
    runs = (3, after, 0, 0), (4, after, 1, 0), (4, [], 0, 1), (5, [], 1, 1)
    for count, flags, sent, resumed in runs:
        done = cluster.run("feed", days(tmp_path, count, **shape), "--json", *flags)
        (totals,) = json_lines(done.stdout)
        assert (totals["sent"], totals["left_out"]) == (sent * each, 3 * each)
        assert totals.get("resumed_after", 0) == resumed * each
    assert stored(cluster) == comove("read", folder).stdout.splitlines()


def test_what_a_folder_has_added_to_a_file_is_not_sent_again_with_the_file(cluster, tmp_path):
    folder = days(tmp_path, 2)
    for name in "0.csv", "1.csv":
        cluster.run("feed", folder / name)
    (folder / "1.csv").write_text(table(10, 30))
    cluster.run("feed", folder, "--after", "stored")
    assert "Nothing was sent" in cluster.run("feed", folder / "1.csv", check=False).stderr
    assert stored(cluster) == comove("read", folder).stdout.splitlines()


def test_a_folder_with_an_edited_file_is_refused(cluster, tmp_path):
    folder = days(tmp_path, 3)
    for name in "0.csv", "1.csv":
        cluster.run("feed", folder / name)
    before = stored(cluster)
    (folder / "1.csv").write_text(table(10, 15) + table(16, 20).partition("\n")[2])
    assert "Nothing was sent" in cluster.run("feed", folder, check=False).stderr
    assert stored(cluster) == before


def test_a_folder_goes_on_once_the_file_that_was_missed_is_stored(cluster, tmp_path):
    folder = days(tmp_path, 4, symbols=1000)
    for name in "0.csv", "2.csv":
        cluster.run("feed", folder / name)
    assert "Nothing was sent" in cluster.run("feed", folder, check=False).stderr
    cluster.run("feed", folder / "1.csv", "--from-start")
    cluster.run("feed", folder, "--after", "stored")
    assert sorted(stored(cluster)) == sorted(comove("read", folder).stdout.splitlines())


def test_a_folder_that_has_lost_its_oldest_file_is_refused(cluster, tmp_path):
    cluster.run("feed", days(tmp_path, 3))
    before = stored(cluster)
    folder = days(tmp_path, 4)
    (folder / "0.csv").unlink()
    assert "Nothing was sent" in cluster.run("feed", folder, check=False).stderr
    assert stored(cluster) == before
