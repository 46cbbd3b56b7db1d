"""What replays still get wrong."""

import random

from support import LocalCluster, json_lines
from support.bugs import known_bug, promised
from support.vendor_files import START, save, text


@known_bug(111)
def test_a_replay_from_the_seals_does_not_call_quoted_names_quiet(tmp_path):
    draw, price, rows = random.Random(1), 100, []
    for second in range(400):
        price += draw.gauss(0, 0.1) if second % 20 == 0 else 0
        rows += [f"{START + second},S{i},{price + i:.4f}" for i in range(5)]
    path = save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 40,
                      "--min-moves", 8) as cluster:
        cluster.run("feed", path)
        done = cluster.run("replay", "--stored-returns", "--json", "--window", 300,
                           "--from", START + 350)
    groups = [result["groups"][0] for result in json_lines(done.stdout)]
    with promised():
        assert not any(group.get("quiet") for group in groups)
