"""The manual's links lead somewhere, and its first day goes as it says."""

import os
import re
import subprocess
from pathlib import Path

from support import BINARY, LocalCluster, wait_for

ROOT = Path(__file__).parents[2]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_has_its_page_and_heading():
    pages = [ROOT / "README.md", *ROOT.glob("docs/*.md"), *ROOT.glob("spec/*.md")]
    links = [(page, *link) for page in pages
             for link in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text())]
    assert len(links) > 100
    for page, path, anchor in links:
        target = page.parent / path if path else page
        assert target.exists(), (page, path)
        assert not anchor or anchor in anchors(target), (page, path, anchor)


def test_the_first_day_leads_from_a_feed_to_an_alert(tmp_path):
    page = (ROOT / "docs" / "first-day.md").read_text()
    up_flags = re.search(r"^comove up --data data (.*)", page, re.MULTILINE)[1]
    generator = re.search(r"^comove (gen .*) --cluster", page, re.MULTILINE)[1]
    environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    with LocalCluster(tmp_path, "--searchers", 1, *up_flags.split()) as cluster:
        cluster.spawn(*generator.split())
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        printed = "".join(
            subprocess.check_output(command, shell=True, text=True, cwd=tmp_path, env=environment,
                                    timeout=60)
            for command in re.findall(r"^\$ (?!comove status)(.*)", page, re.MULTILINE))
    for line in ("BMG BRMR CC DCP FLD\n", "APL BMRD ELTR\n", "holds 80.4% of alpha\n"):
        assert line in page and line in printed
