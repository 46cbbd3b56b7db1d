"""The publishers take just the parameters that docs/openapi.yaml lists."""

import re
from pathlib import Path

from support import LocalCluster
from support.api import ask

MANUAL = Path(__file__).parents[2] / "docs" / "openapi.yaml"
HEADERS = {"if_match", "If-None-Match", "seen_revision"}


def test_every_route_refuses_a_parameter_that_its_schema_does_not_list(tmp_path):
    paths = MANUAL.read_text().split("\ncomponents:")[0].split("\n  /v1/")[1:]
    assert len(paths) > 10
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        for text in paths:
            path = text.split(":")[0]
            listed = set(re.findall(r"(?:parameters/|- (?:\{ )?name: )([\w-]+)", text)) - HEADERS
            listed -= set(re.findall(r"\{(\w+)\}", path))
            url = "/v1/" + re.sub(r"\{\w+\}", "1", path)
            method = "GET" if "\n    get:" in text else "POST"
            status, body, _ = ask(cluster, method, f"{url}?threshold=0.8")
            assert status == 400, path
            assert set(body["reason"].split("it takes ")[1].split(", ")) == listed, path
            assert ask(cluster, method, f"{url}?cluster=&cluster=")[0] == 400, path
