"""A negative row LOAN may be a debt, which does not show that shorts have signs."""

from browser.test_one_reading import by_command
from support.bugs import known_bug, promised


@known_bug("of a short that is spelt like a debt")
def test_a_lone_short_in_the_stock_loan_needs_no_flag(tmp_path):
    net = by_command(tmp_path, "Symbol,Value,Sector\nXOM,12,Oil\nLOAN,-8,Banks\n")
    with promised():
        assert net == 4
