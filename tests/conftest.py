import os
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")

# The slowest come first, so that no worker is left alone with one at the end.
ORDER = ["tests/faults/", "tests/browser/", "tests/e2e/", ""]
# A file's tests share their clusters, and so a worker. These are too long for one.
PARTS = {"test_checker.py": 4, "test_true_states.py": 2}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: [item.nodeid.startswith(start) for start in ORDER].index(True))
    for place, item in enumerate(items):
        part = place % PARTS.get(item.path.name, 1)
        item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}.{part}"))


@pytest.fixture(scope="session")
def market_data():
    """The folder of recorded market data, which is not part of the project."""
    if "COMOVE_DATA" not in os.environ:
        pytest.skip("COMOVE_DATA is not set")
    return Path(os.environ["COMOVE_DATA"])
