import os
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")


@pytest.fixture(scope="session")
def market_data():
    """The folder of recorded market data, which is not part of the project."""
    if "COMOVE_DATA" not in os.environ:
        pytest.skip("COMOVE_DATA is not set")
    return Path(os.environ["COMOVE_DATA"])
