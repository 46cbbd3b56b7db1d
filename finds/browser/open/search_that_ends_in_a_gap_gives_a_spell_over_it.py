"""A search whose `to` lies in a gap still gives a spell over versions that have no result, and in which the symbols were apart.

Promise: H4, and the changelog ("A spell now ends at a gap in history"); another case of `spells_cover_versions_that_have_no_result`.
Trigger: the same group is listed before and after the gap, and the range ends inside it.
Cause: src/server/history/spell_page.cpp, split(), passes over a hole with `hole->to >= rest.to`. The spell was clipped to the range, and
not to its last result, so that hole is part of it. The answer lists the gap too, and so contradicts itself.
With the argument "control" the range ends after the gap.
"""
from core_rig import *

START = 1_700_000_000
NAMES = [f"A{i}" for i in range(5)]
prices, draw = dict.fromkeys(NAMES, 100.0), random.Random(1)


def feed(line, steps, together):
    with open(c.dir / f"{line}.csv", "w") as out:
        out.write("ts," + ",".join(NAMES) + "\n")
        for step in steps:
            common = draw.gauss(0, 5e-4) * (step in together)
            for name in NAMES:
                prices[name] *= 1 + draw.gauss(0, 5e-5) + common
            out.write(f"{START + step}," + ",".join(f"{prices[name]:.4f}" for name in NAMES) + "\n")
    c.run("feed", c.dir / f"{line}.csv", "--line", line)


c = Cluster("--gateways", 1, "--threshold", 0.8)
c.must("PUT", "/v1/views/mine", {"symbols": NAMES})
feed("before", range(60), range(60))
c.must("DELETE", "/v1/views/mine")
feed("between", range(60, 660), range(600, 660))
c.must("PUT", "/v1/views/mine", {"symbols": NAMES})
feed("after", range(660, 700), range(660, 700))

answer = c.get(f"/v1/groups?view=mine&symbol=A0&symbol=A1&from={START}&to={START + (700 if CONTROL else 400)}")
inside = c.get(f"/v1/groups?view=mine&symbol=A0&symbol=A1&from={START + 200}&to={START + 400}")["spells"]
spans = lambda some: [(each["from"] - START, each["to"] - START) for each in some]
verdict(any(a <= 300 <= b for a, b in spans(answer["spells"])),
        f"apart from 90 to 600; spells {spans(answer['spells'])}, gaps {spans(answer['gaps'])}; a search of 200 to 400 gives {spans(inside)}")
