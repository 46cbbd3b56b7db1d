"""A second implementation of spec/arithmetic.md that shares no code with the system.

It recomputes every window from scratch, so it is slow and plain.
"""

from reference.returns import Returns, Rules, read_returns
from reference.series import Series, View
from reference.window import Window

__all__ = ["Returns", "Rules", "Series", "View", "Window", "read_returns"]
