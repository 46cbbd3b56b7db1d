"""What Prometheus needs of every series."""

import re
import urllib.request
from pathlib import Path

from support import LocalCluster

SOURCE = Path(__file__).parents[2] / "src"


def test_every_series_that_the_source_reports_is_listed_with_its_help():
    listed = (SOURCE / "server/monitoring/series.cpp").read_text()
    reported = {
        name for file in SOURCE.rglob("*.cpp")
        for name in re.findall(r'metrics(?:\(\)|_)?\.(?:add|set)\(\s*"(\w+)"', file.read_text())
    }
    assert len(reported) > 20
    assert not [name for name in reported if f'{{"{name}",' not in listed]


def test_counters_start_at_zero_and_every_series_has_help(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        cluster.run("status", "--wait", 60, "--expect", "up")
        for node in cluster.nodes():
            with urllib.request.urlopen(f"http://127.0.0.1:{node['metrics_port']}/metrics") as page:
                text = page.read().decode()
            assert re.findall(r"# HELP (\w+) \w", text) == re.findall(r"# TYPE (\w+)", text)
            if node["role"] == "gateway":
                assert re.search(r"comove_refused_quotes_total\{.*\} 0\n", text)
                assert "comove_leaderships_total{" in text
