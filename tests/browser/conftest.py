import pytest

from support import LocalCluster
from support.page import Page
from support.small_market import LONERS, start_feed, write_names


@pytest.fixture
def page(tmp_path):
    page = Page(tmp_path)
    try:
        yield page
        assert page.faults() == []
    finally:
        page.driver.quit()


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """A running cluster whose groups are ENERGY, BANKS and HOSTILE."""
    folder = tmp_path_factory.mktemp("market")
    flags = ["--searchers", 1, "--names", write_names(folder / "names.csv")]
    with LocalCluster(folder, *flags, "--view", "strict,threshold=0.99") as cluster:
        start_feed(cluster, loners=LONERS)
        yield cluster
