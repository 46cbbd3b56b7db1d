"""Files that are handed out before all their rows are held: in two passes, or with --in-order."""

import subprocess

import pytest

from e2e.test_unlike_bars import walks
from support import BINARY, comove

START = 1_700_000_040


def ticks(count, price):
    rows = (f"{START * 1000 + n},A,{price},{price + 1}\n" for n in range(count))
    return "ts,symbol,bid,ask\n" + "".join(rows)


@pytest.mark.parametrize("count, price, is_sound", [(500_000, 100, False), (800_000, 200, False),
                                                    (900_000, 100, True)])
def test_a_large_file_may_only_grow_between_its_passes(tmp_path, count, price, is_sound):
    (path := tmp_path / "q.csv").write_text(ticks(800_000, 100))
    command = [BINARY, "read", path, "--sort-memory", "1", "--read-threads", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as read:
        read.stdout.readline()
        with path.open("r+") as file:
            file.truncate(file.write(ticks(count, price)))
        said = read.communicate()[1]
    assert (read.returncode == 0) == is_sound == (b"replaced while it was read" not in said)


@pytest.mark.parametrize("flags", [[], ["--in-order"]])
def test_bars_that_are_stamped_a_bar_apart_fail_the_run(tmp_path, flags):
    rows = sorted(f"{START + 60 * (n + late)},{symbol},{price:.4f}\n"
                  for n, pair in enumerate(walks(100))
                  for late, (symbol, price) in enumerate(zip("AB", pair)))
    (path := tmp_path / "q.csv").write_text("time,symbol,close\n" + "".join(rows))
    done = comove("read", path, "--step", 60, *flags, check=False)
    assert done.returncode == 1 and "may be stamped with their end" in done.stderr
