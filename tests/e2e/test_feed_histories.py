"""Random histories of `feed`. Its files grow, tear and rotate, rows are refused, and runs are
killed, alone and as twins. No row is ever stored twice, and a run that leaves one out fails."""

import collections
import gzip
import json
import os
import random
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, wait_for

HEADER = "ts,symbol,price\n"
SECOND = 10**9
NEVER = 4_000_000_000 * SECOND
FIRST, _, LAST = os.environ.get("COMOVE_SEEDS", "0-1").partition("-")
SEEDS = range(int(FIRST), int(LAST or FIRST) + 1)


def judge(stored, rows, codes, claimed):
    """`stored` counts the log's rows, and `rows` are the input's. `codes` are the exit codes of
    runs that have read them all, and `claimed` is the most that one of those called stored."""
    assert max(stored.values(), default=1) == 1, "a row is stored twice"
    held = sum(row in stored for row in rows)
    assert claimed <= held, "a row that the log lacks is called stored"
    assert held == len(rows) or any(codes), "a row is left out in silence"


@pytest.mark.parametrize("stored, codes, claimed", [("aab", [0], 2), ("a", [1], 2), ("a", [0], 1)])
def test_the_judge_bites(stored, codes, claimed):
    with pytest.raises(AssertionError):
        judge(collections.Counter(stored), "ab", codes, claimed)


class History:
    """A row is known by its price, which is a number of its own and then .25."""

    def __init__(self, cluster, folder, seed):
        self.cluster, self.top, self.draw = cluster, folder, random.Random(seed)
        self.count = self.day = self.newest = 0
        self.rotate()

    def rotate(self):
        self.catch_up()
        self.day += 1
        self.folder = self.top / str(self.day)
        self.folder.mkdir()
        self.rows = {}
        self.unwritten = collections.defaultdict(lambda: HEADER)

    def catch_up(self):
        time.sleep(max(0, self.newest - time.time_ns()) / SECOND)

    def add(self, name, time_ns=None):
        time_ns = time_ns or time.time_ns()
        self.count += 1
        price = f"{100_000 + self.count}.25"
        self.rows[price] = time_ns
        if time_ns != NEVER:
            self.newest = max(self.newest, time_ns)
        self.unwritten[name] += f"{time_ns},{name}{self.count % 3},{price}\n"
        return price

    def write(self, name, but=0):
        """Holds back so many bytes. The file looks as if its writer had long gone."""
        text, file = self.unwritten[name], self.folder / f"{name}.csv"
        end = max(0, len(text) - but)
        with file.open("a") as out:
            out.write(text[:end])
        os.utime(file, (0, 0))
        self.unwritten[name] = text[end:]

    def stored(self):
        lines = self.cluster.run("export", "quotes").stdout.splitlines()[1:]
        return collections.Counter(line.split(",")[2] for line in lines)

    def start(self, *arguments):
        command = [BINARY, "feed", *arguments, "--json", "--cluster", self.cluster.file]
        return self.cluster.adopt(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))

    def kill(self, runs):
        for run in runs:
            time.sleep(self.draw.uniform(0, 0.03))
            run.kill()
            run.communicate()

    def finish(self, runs, torn=()):
        """The log is read once they have ended. A torn row is stored, but not with its price."""
        totals = [json.loads(run.communicate(timeout=120)[0] or "{}") for run in runs]
        claimed = max(each.get("resumed_after", 0) + each.get("acked", 0) for each in totals)
        judge(self.stored(), self.rows.keys() - torn, [run.returncode for run in runs],
              claimed - len(torn))

    def require_all_stored(self):
        lacking = {row for row, ns in self.rows.items() if ns != NEVER} - self.stored().keys()
        assert not lacking


class Followed(History):
    name, has_twins = 0, False

    def grow(self):
        early, never = self.draw.choice([0, 0.5]), self.draw.choice([0, 0, 0.3])
        for _ in range(self.draw.choice([3, 400])):
            chance = self.draw.random()
            ahead = self.draw.randrange(900, 1500) * 10**6 if chance < early else 0
            self.add("A", NEVER if 1 - chance < never else time.time_ns() + ahead)
        self.write("A", but=self.draw.choice([0, 0, 2, 9]))

    def follow(self):
        twins = self.draw.randrange(3)
        # Twins that another producer has replaced need a new name, or a retired line.
        if twins and not self.has_twins:
            if self.draw.random() < 0.5:
                self.name += 1
            else:
                self.cluster.run("retire", "default", check=False)
        self.has_twins = twins > 0
        flags = ["--twin", f"{self.day}-{self.name}"] if twins else []
        return [self.start(self.folder / "A.csv", "--follow", *flags) for _ in range(twins or 1)]

    def run_to_the_end(self):
        last = self.add("A")
        self.write("A")
        runs = self.follow()
        wait_for(lambda: last in self.stored() or all(run.poll() is not None for run in runs))
        for run in runs:
            run.terminate()
        self.finish(runs)

    def live_a_day(self):
        for _ in range(8):
            self.grow()
            runs = self.follow()
            for _ in range(self.draw.randrange(3)):
                time.sleep(self.draw.uniform(0, 0.05))
                self.grow()
            self.kill(runs)
            if self.draw.random() < 0.3:
                self.run_to_the_end()
            if self.draw.random() < 0.2:
                self.cluster.run("retire", "default", check=False)
        self.catch_up()
        self.run_to_the_end()


class Fed(History):
    def grow(self):
        """Returns the rows that are torn. Rows are in time order, so early ones come last."""
        self.catch_up()
        for name in "ABC":
            self.add(name)
        for _ in range(self.draw.choice([0, 20, 90, 9000])):
            self.add(self.draw.choice("ABC"))
        if self.draw.random() < 0.2:
            for n in range(20):
                self.add(self.draw.choice("ABC"), time.time_ns() + SECOND + n * 20_000_000)
        torn = set()
        for name in "ABC":
            but = self.draw.choice([0, 0, 1, 2])
            if but == 2:
                torn.add(self.unwritten[name].rsplit(",", 1)[1].strip())
            self.write(name, but)
        return torn

    def duplicate(self):
        file = self.folder / f"{self.draw.choice('ABC')}.csv"
        whole_rows = file.read_bytes().rpartition(b"\n")[0] + b"\n"
        other = self.folder / f"{self.draw.choice('0Z')}{self.count}.csv"
        self.draw.choice([lambda: other.symlink_to(file.name), lambda: os.link(file, other),
                          lambda: other.write_bytes(gzip.compress(whole_rows))])()

    def live_a_day(self):
        for _ in range(6):
            torn = self.grow()
            if self.draw.random() < 0.3:
                self.duplicate()
            for _ in range(self.draw.randrange(3)):
                self.kill([self.start(self.folder)])
            if self.draw.random() < 0.6:
                self.finish([self.start(self.folder)], torn)
            for name in "ABC":
                self.write(name)
        self.catch_up()
        self.finish([self.start(self.folder)])


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", [Followed, Fed])
def test_each_row_is_stored_once_or_its_run_fails(tmp_path, kind, seed):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        history = kind(cluster, tmp_path, seed)
        for _ in range(2):
            history.live_a_day()
            history.require_all_stored()
            history.rotate()


class Rotated(Followed):
    """Some rows are refused as too old, and the file is replaced while it is followed."""

    def start(self, *arguments):
        return super().start(*arguments, "--time-unit", "ns")

    def grow(self):
        if self.day == 1:  # Later they would lie under the floor.
            for _ in range(self.draw.randrange(3)):
                self.rows[self.add("A", SECOND + self.count)] = NEVER
        super().grow()

    def replace_under_its_followers(self):
        last = self.add("A")
        self.write("A")
        runs = self.follow()
        wait_for(lambda: last in self.stored())
        self.require_all_stored()
        folder = self.folder
        (folder / "A.csv").rename(folder / "A.old")
        self.rotate()
        self.folder = folder
        self.grow()
        self.kill(runs)


@pytest.mark.parametrize("seed", SEEDS)
def test_so_it_is_with_rows_that_are_too_old_and_a_file_that_is_replaced(tmp_path, seed):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        history = Rotated(cluster, tmp_path, seed)
        history.live_a_day()
        history.replace_under_its_followers()
        history.live_a_day()
        history.require_all_stored()


class Crowded(Fed):
    """Another line fills the table of symbols, but for half of those that this one has."""

    def crowd(self):
        now, file = time.time_ns(), self.top / "crowd.csv"
        file.write_text(HEADER + "".join(f"{now},S{n},{n + 1}\n" for n in range(524_288 - 4)))
        self.cluster.run("feed", file, "--line", "crowd")


@pytest.mark.parametrize("seed", SEEDS)
def test_so_it_is_with_a_full_table_of_symbols(tmp_path, seed):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        hour = time.time() // 3600
        history = Crowded(cluster, tmp_path, seed)
        history.crowd()
        history.live_a_day()
        # A seal may make room.
        assert history.rows.keys() - history.stored().keys() or time.time() // 3600 > hour
