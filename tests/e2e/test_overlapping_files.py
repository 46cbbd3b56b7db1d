"""Quotes that a line has carried are not stored again when they come in another shape."""

import subprocess

import pytest

from support import LocalCluster, wait_for
from support.faithful import SHORT_WINDOW
from support.vendor_files import START, save, text

HEADER = "ts,symbol,price"


def rows(first, last):
    return [f"{START + n},{symbol},{100 + n % 3}" for n in range(first, last) for symbol in "AB"]


def stored(cluster):
    return cluster.run("export", "quotes").stdout.count("\n") - 1


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as running:
        yield running


@pytest.mark.parametrize("seconds", [1, 20])
@pytest.mark.parametrize("fed, again", [
    (["0.csv", "2.csv"], ""), (["1.csv"], ""), ([""], "1.csv"), ([""], "2.csv")])
def test_a_folder_and_its_files_are_stored_once(cluster, tmp_path, fed, again, seconds):
    folder = save(tmp_path / "days", {
        f"{n}.csv": text(HEADER, rows(n * seconds, (n + 1) * seconds)) for n in range(3)})
    for name in fed:
        cluster.run("feed", folder / name)
    before = stored(cluster)
    done = cluster.run("feed", folder / again, check=False)
    assert done.returncode == 1 and "Nothing was sent" in done.stderr
    assert stored(cluster) == before
    cluster.run("feed", save(tmp_path, {"next.csv": text(HEADER, rows(60, 61))}))
    cluster.run("feed", folder / again, "--from-start")


def test_a_file_that_is_now_read_at_other_times_is_not_stored_again(cluster, tmp_path):
    file = save(tmp_path, {"q.csv": text(HEADER, [f"2025-03-1{n} 16:00,A,100" for n in range(5)])})
    cluster.run("feed", file, "--zone", "America/New_York")
    assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
    assert stored(cluster) == 5


def local_rows(first, last):
    return text(HEADER, [f"2025-03-10 09:30:{n:02},A,{100 + n % 3}" for n in range(first, last)])


@pytest.mark.parametrize("before, after", [
    ([], ["--zone", "America/New_York"]), (["--zone", "Asia/Tokyo"], []),
    (["--zone", "Europe/Paris"], ["--zone", "America/New_York"]),
    ([], ["--zone", "America/New_York", "--after", "stored"])])
def test_a_file_is_not_stored_again_hours_later(cluster, tmp_path, before, after):
    file = save(tmp_path, {"q.csv": local_rows(0, 10)})
    cluster.run("feed", file, *before)
    save(tmp_path, {"q.csv": local_rows(0, 15)})
    done = cluster.run("feed", file, *after, check=False)
    assert done.returncode == 1 and "Nothing was sent" in done.stderr
    assert stored(cluster) == 10
    advised = done.stderr.split("--after ")[1].split()[0]
    cluster.run("feed", file, *after[:2], "--after", advised)
    cluster.run("feed", file, *after[:2])
    assert stored(cluster) == 15


@pytest.mark.parametrize("before", [[], ["--zone", "Europe/Paris"]])
def test_an_earlier_file_is_not_stored_again_with_its_zone(cluster, tmp_path, before):
    files = [save(tmp_path, {f"{n}.csv": local_rows(10 * n, 10 * n + 10)}) for n in range(3)]
    for file in files[:2]:
        cluster.run("feed", file, *before)
    done = [cluster.run("feed", file, "--zone", "America/New_York", check=False) for file in files]
    assert [each.returncode for each in done] == [1, 1, 0]
    assert stored(cluster) == 30


@pytest.mark.parametrize("rows_in_a_file", [3, 12])
def test_nor_is_it_if_the_last_file_opens_with_a_new_symbol(cluster, tmp_path, rows_in_a_file):
    first, last = (local_rows(n, n + rows_in_a_file) for n in (0, 20))
    files = [save(tmp_path, {"0.csv": first}),
             save(tmp_path, {"1.csv": last.replace(",A,", ",NEW,", 1)})]
    for file in files:
        cluster.run("feed", file)
    for file in files:
        done = cluster.run("feed", file, "--zone", "America/New_York", check=False)
        assert "Nothing was sent" in done.stderr
    assert stored(cluster) == 2 * rows_in_a_file


def clock_rows(first, last):
    return local_rows(first, last).replace("2025-03-10 ", "")


def test_files_are_not_stored_again_under_another_date(cluster, tmp_path):
    files = [save(tmp_path, {f"{n}.csv": clock_rows(20 * n, 20 * n + 12)}) for n in range(3)]
    for file in files:
        cluster.run("feed", file, "--date", "2025-03-10")
    save(tmp_path, {"2.csv": clock_rows(40, 55)})
    for file in files:
        done = cluster.run("feed", file, "--date", "2025-03-11", check=False)
        assert done.returncode == 1 and "Nothing was sent" in done.stderr
    cluster.run("feed", files[0], "--date", "2025-03-10", "--after", "stored")
    assert stored(cluster) == 36
    cluster.run("feed", files[0], "--date", "2025-03-11", "--from-start")
    assert stored(cluster) == 48


def test_nor_is_a_file_whose_name_gave_the_day(cluster, tmp_path):
    file = save(tmp_path, {"ticks_2025-03-10.csv": clock_rows(0, 12)})
    cluster.run("feed", file)
    done = cluster.run("feed", file, "--date", "2025-03-11", check=False)
    assert done.returncode == 1 and stored(cluster) == 12


def test_days_may_open_with_the_same_snapshot_of_several_venues(cluster, tmp_path):
    snapshot = "time,symbol,exchange,bid,ask\n" + "".join(
        f"04:00:00,S{symbol},{venue},100.0{rank},100.{19 - rank}\n"
        for symbol in range(6) for rank, venue in enumerate("NQP"))
    cluster.run("feed", save(tmp_path, {"holiday.csv": snapshot}), "--date", "2025-03-10")
    before = stored(cluster)
    day = snapshot + "09:30:00,S0,N,100.05,100.10\n"
    cluster.run("feed", save(tmp_path, {"next.csv": day}), "--date", "2025-03-11")
    assert stored(cluster) == 2 * before + 1


def test_days_may_start_alike_and_a_snapshot_may_stay_the_same(cluster, tmp_path):
    days = [clock_rows(0, 12), clock_rows(0, 12).replace("102", "103"), *[clock_rows(0, 1)] * 2]
    for day, content in enumerate(days, 10):
        cluster.run("feed", save(tmp_path, {"q.csv": content}), "--date", f"2025-03-{day}")
    assert stored(cluster) == 26


@pytest.mark.parametrize("flags", [(["--zone", "Asia/Tokyo"], ["--zone", "Europe/London"]),
                                   ([], ["--zone", "America/New_York"])])
def test_one_line_may_carry_two_markets_in_turn(cluster, tmp_path, flags):
    for symbol, zone in zip("AB", flags):
        file = save(tmp_path, {"q.csv": local_rows(0, 10).replace(",A,", f",{symbol},")})
        cluster.run("feed", file, *zone)
    assert stored(cluster) == 20


def test_times_to_which_0_8_0_applied_a_needless_zone_are_not_stored_again(cluster, tmp_path):
    """It read Spark's instants as local times, and its bookmark has no first row."""
    flags = ["--zone", "Asia/Tokyo", "--line", "day"]
    subprocess.run([cluster.binary, "feed", "-", "--follow", "--cluster", cluster.file, *flags],
                   input=local_rows(0, 10), text=True, check=False)
    cluster.run("retire", "day", "--cursor", f"file/3 {-2**63} {-2**63} 0 10 0 ed45128ec160d53d "
                "44f83c96ebaa6ea1 c160d53d fce794116939ec13 0 0 0")
    file = save(tmp_path, {"q.csv": local_rows(0, 10).replace(",A,", "Z,A,")})
    done = cluster.run("feed", file, *flags, check=False)
    assert "Nothing was sent" in done.stderr and stored(cluster) == 10


def test_a_file_is_not_stored_again_months_later(cluster, tmp_path):
    file = save(tmp_path, {"q.csv": local_rows(0, 10).replace("2025-03-10", "03/10/2025")})
    cluster.run("feed", file, "--date-order", "mdy")
    done = cluster.run("feed", file, "--date-order", "dmy", check=False)
    assert "Nothing was sent" in done.stderr
    assert stored(cluster) == 10


def test_a_file_that_starts_with_a_straggler_is_stored_on_request(cluster, tmp_path):
    cluster.run("feed", save(tmp_path, {"q.csv": text(HEADER, rows(0, 10))}))
    file = save(tmp_path, {"q.csv": text(HEADER, rows(7, 8) + rows(10, 20))})
    assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
    cluster.run("feed", file, "--from-start")
    assert stored(cluster) == 42


def test_a_file_goes_on_after_a_later_one_from_a_given_time(cluster, tmp_path):
    for name, first, last in ("a.csv", 0, 10), ("b.csv", 30, 40):
        cluster.run("feed", save(tmp_path, {name: text(HEADER, rows(first, last))}))
    file = save(tmp_path, {"a.csv": text(HEADER, rows(0, 20))})
    assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
    for _ in range(2):
        cluster.run("feed", file, "--after", START + 9)
    assert stored(cluster) == 60


@pytest.mark.parametrize("modes", [("plain", "follow"), ("follow", "plain")])
def test_a_file_that_starts_out_of_order_is_known_in_both_modes(cluster, tmp_path, modes):
    for mode, last in zip(modes, (10, 20)):
        file = save(tmp_path, {"q.csv": text(HEADER, rows(1, 2) + rows(0, 1) + rows(2, last))})
        if mode == "plain":
            # A follower's line is live, so the clock may have sealed these versions meanwhile.
            done = cluster.run("feed", file, check=False)
            assert done.returncode == 0 or "after their versions were sealed" in done.stderr
            continue
        with cluster.spawn("feed", file, "--follow") as follower:
            try:
                wait_for(lambda: stored(cluster) >= 2 * last)
            finally:
                follower.terminate()
    assert stored(cluster) == 40
