from collections import Counter, defaultdict
from typing import Any


class Verdict:
    """How often each promise was checked, and the evidence of each breach."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.seen: Counter[str] = Counter()
        self.breaches: defaultdict[str, list[Any]] = defaultdict(list)

    def hold(self, promise: str, holds: Any, *evidence: Any) -> Any:
        self.counts[promise] += 1
        if not holds:
            self.breaches[promise].append(evidence)
        return holds

    def report(self) -> str:
        lines = [f"{count:8} {promise}" for promise, count in sorted(self.counts.items())]
        lines.append(f"Seen: {dict(sorted(self.seen.items()))}")
        for promise, cases in self.breaches.items():
            lines.append(f"BREACH of {promise}: {len(cases)}")
            lines += [f"    {str(case)[:500]}" for case in cases[:3] + cases[3:][-1:]]
        return "\n".join(lines)
