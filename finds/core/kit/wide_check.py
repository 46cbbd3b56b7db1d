"""Holds a record of wide.py against the promises, with tests/reference as the arithmetic: wide_check.py FOLDER [-v]."""
import os
os.environ["WIDE"] = "1"
import collections, functools, io, json, re, sys
from dataclasses import replace
import numpy as np, pandas as pd
from common import *
sys.path.insert(0, os.environ["COMOVE_SOURCE"] + "/tests")
from reference import lists, residuals, returns as R, window as W
from reference.series import View
import oracle
W._fold = lambda numbers, once=functools.cache(lambda name: np.uint64(oracle.fold(name))): once(numbers) if isinstance(numbers, bytes) else np.uint64(oracle.fold(numbers))

folder = Path(sys.argv[1])
run, of = json.loads((folder / "run.json").read_text()), collections.defaultdict(list)
for note in sorted((json.loads(line) for file in folder.glob("tapes/*") for line in file.read_text().splitlines() if line.endswith("}")), key=lambda note: note["at"]):
    of[note["k"]].append(note)
counts, breaches, seen, last = collections.Counter(), collections.defaultdict(list), collections.Counter(), of["end"][0]["last"]
AGED = {"age_ms", "late", "events", "history", "stages_ms", "for", "graph_pending", "graph_missing"}


span = lambda low, high: range(-(-low // STEP) * STEP, high, STEP)


def need(promise, holds, *detail):
    counts[promise] += 1
    holds or breaches[promise].append(" ".join(map(str, detail)))
    return holds


faults = lambda t0, t1: [f"{each['kind']} {each['what']}" for each in of["fault"] if each["t0"] <= t1 and t0 <= each["t1"]]
restores = [(int(re.search(r"up to version (\d+)", note["said"])[1]), note["at"]) for note in of["restore"]]
is_void = lambda version, at: any(version > top - 3 * STEP and at < when + 8 for top, when in restores)
for note in of["trouble"] + of["died"] + [note for note in of["producer stopped"] if not restores] + [note for note in of["after restore"] + of["export"] + of["replay"] if note["status"]]:
    need("nothing dies or gives up", False, {name: value for name, value in note.items() if name != "digests"})

timeline = []
for note in sorted(of["settings"] + [note for note in of["after restore"] if note["words"][0] == "settings"], key=lambda note: note["at"]):
    if note["k"] == "settings":
        timeline += [note["settings"]] * bool(note["settings"])
        seen["settings " + note["said"][:60]] += 1
    else:
        while timeline[-1]["views"] != json.loads(note["said"].splitlines()[0])["views"]:
            timeline.pop()
settings_at = lambda version: [each for each in timeline if each["after_version"] < version][-1]
reach_of = lambda s: max(s["window"], s["list_reach"], *(v["window"] + v["horizon"] - 1 + s["window"] * v["emerging"] for v in s["views"]))
rules_of = lambda s: R.Rules(STEP, s["window"], s["min_moves"], s["max_gap"], 1000, s["groups"], s["min_size"], s["trading_time"])

table = pd.read_csv(folder / "quotes.csv", dtype=str, keep_default_na=False)
if parts := sorted(folder.glob("part-*.csv")):
    def standing(part):
        rows = pd.read_csv(part, dtype=str, keep_default_na=False)
        end = min([top_ for top_, when in restores if when > int(part.stem[5:])], default=2**40)
        return rows[pd.to_numeric(rows.version).fillna(2**41) <= end]
    table = pd.concat([*map(standing, parts), table]).fillna("").drop_duplicates(["ts", "symbol"], keep="last")
is_split = table.iloc[:, 5] != "" if table.shape[1] > 5 else np.zeros(len(table), bool)
splits, table = [(row[1], int(row[0]), *map(int, row[5].split(":"))) for row in table[is_split].to_numpy()], table[~is_split]
times, symbols = table.ts.astype(np.int64).to_numpy(), table.symbol.map(oracle.PLACE).to_numpy()
is_whole = times.min() < (run["first"] + 2) * 10**9
for number, (line, sent) in enumerate(source(run["seed"], run["first"], run["length"]).items()):
    own = np.sort(times[symbols % 3 == number])
    acked = max(note["count"] for note in of["acked"] if note["line"] == line and max([0] + [when + 5 for _, when in restores]) < note["at"] < of["exporting"][0]["at"])
    start = 0 if is_whole else np.searchsorted(sent["time"], own[0])
    need("G1 stored once", start + len(own) >= acked and (own == sent["time"][start:start + len(own)]).all(), line, len(own), acked)
    seen["quotes"] += len(own)
closing = R.read_closing_quotes(io.StringIO(table.iloc[:, :5].to_csv(index=False)), R.Rules(STEP))
by_gap = {gap: R.returns_from(closing, R.Rules(STEP, max_gap=gap), splits) for gap in {each["max_gap"] for each in timeline}}
whole = next(iter(by_gap.values()))
whole = replace(whole, by_version={version: by_gap[settings_at(version)["max_gap"]].by_version[version] for version in whole.by_version})
whole.after_hours, top = set(R._after_hours(whole.by_version)), max(whole.by_version) - STEP
timely = R.read_closing_quotes(io.StringIO(table.iloc[:, :4].to_csv(index=False)), R.Rules(STEP))
file_by_gap = {gap: R.returns_from(timely, R.Rules(STEP, max_gap=gap), splits) for gap in by_gap}
differing = {version: [whole.symbols[n] for n in np.flatnonzero(whole.at(version) != file_by_gap[settings_at(version)["max_gap"]].at(version))] for version in span(min(whole.by_version), top + 1)}
tapes, tape, former = {}, [], timeline[0]
for version in span(min(whole.by_version), top + 1):
    now = settings_at(version)
    tape = [] if now["trading_time"] != former["trading_time"] else tape
    if not now["trading_time"] or whole.at(version).any() and version not in whole.after_hours:
        tape = tape + [version]
    tapes[version] = tape = tape[-min(reach_of(now), reach_of(former)):]
    former = now if version in whole.by_version else former

shown, history = {}, {}
sights = [(note["view"], note["m"], note) for note in of["message"] + of["followed"] if note["m"]["type"] == "result"]
for note in of["history"]:
    if need("H4 history answers", note["status"] == 200, note):
        own = history.setdefault((note["view"], note["host"]), {})
        own |= {each["version"]: each for each in note["answer"]["results"]} | {version: gap["cause"] for gap in note["answer"]["gaps"] for version in span(gap["from"], gap["to"] + 1)}
        sights += [(note["view"], each, note) for each in note["answer"]["results"]]
for view, result, note in sorted(sights, key=lambda sight: "threshold" not in sight[1]):
    if is_void(result["version"], note["at"]):
        continue
    known = shown.setdefault((view, result["version"]), {name: value for name, value in result.items() if name not in AGED})
    known |= {name: result[name] for name in ("edges", "digest") if name in result and name not in known}
    other = ([name for name in (result.keys() | known.keys()) - AGED if result.get(name) != known.get(name) and not (name in ("edges", "digest") and name not in result)] if "threshold" in result else
             result["digest"] != known.get("digest") or [(g["id"], g["members"]) for g in result["groups"]] != [(g["id"], g["members"]) for g in known["groups"]])
    need("G7 one answer", not other, view, result["version"], note["by"], other)
births = {}
for view, result, note in sights:
    for group in result["groups"] * ("threshold" in result):
        need("G7 no id is reused", births.setdefault((view, group["id"]), group["since"]) == group["since"], view, result["version"], group["id"], group["since"], note["by"])
for (view, host), own in history.items():
    for version in span(run["first_version"], last + 1):
        entry, other = own.get(version), history[view, run["publishers"][0]].get(version)
        need("G7 H4 a shown version is in each history", isinstance(entry, dict) or entry and ((view, version) not in shown or entry == "deleted") and entry == other, view, host, version, entry, str(other)[:30])
        if isinstance(entry, str):
            seen["gap " + entry] += 1
            in_force = view[0] == "l" or any(each["name"] == view for each in settings_at(version)["views"])
            need("H4 a gap's cause is true", {"no quotes": version not in whole.by_version or restores, "view not in force": not in_force, "never computed": in_force}.get(entry, True), view, version, entry, faults(version - 3, version + 3))

tables = {note["after"] + STEP: residuals.Table.from_csv(note["table"]) for note in of["factors"]}
for each in tables.values():
    each.residuals = lambda names, row, work=each.residuals, known={}: known[key] if (key := row.tobytes()) in known else known.setdefault(key, work(names, row))
definitions = {note["answer"]["symbols"][-1]: note["answer"] for note in of["list"] if note["status"] < 300}
for (view, version), result in sorted(shown.items()):
    if version > top or "threshold" not in result or "digest" not in result or not is_whole and version < min(whole.by_version) + 160:
        continue
    s, kept = settings_at(version), tapes[version]
    if COUNT > 500 and view[0] != "l" and version - s["after_version"] != 1 and version % 16:
        continue
    oldest = kept[0] if kept else version + 1
    own = replace(lists.within_reach(whole, oldest), rules=rules_of(s))
    where = view, version, {name: result[name] for name in ("window", "horizon", "market_neutral", "robust", "emerging") if result.get(name)}, "trading" * s["trading_time"], "set", version - s["after_version"], "tape", len(kept)
    if view[0] == "l":
        terms = definitions.get(result["unknown_symbols"][-1]) or [each for each in definitions.values() if each["definition"] == result["definition"] and each["name"] == view][-1]
        terms = terms | {name: value for name, value in (("threshold", s["views"][0]["threshold"]), ("window", s["window"])) if name in terms["inherited"] and not terms["emerging"] and not terms["residual"]}
        window = residuals.ResidualWindow(own, version, tables, View(terms["threshold"], window=terms["window"]), terms["symbols"]) if terms["residual"] else lists.ListWindow(own, version, lists.view_of(terms), terms["symbols"])
    else:
        terms = next((each for each in s["views"] if each["name"] == view), None)
        if not need("M7 only a view in force has results", terms, *where):
            continue
        window = residuals.ResidualWindow(own, version, tables, View(terms["threshold"], window=terms["window"])) if terms["residual"] else W.Window(own, version, View(**{name: terms[name] for name in ("threshold", "horizon", "market_neutral", "robust", "emerging")}, window=terms["window"] * (terms["window"] != s["window"])))
    if not need("M1 M7 V1 digest and edges", (window.digest(), window.edges) == (result["digest"], result["edges"]), *where, window.edges, result["edges"], result["threshold"], terms["threshold"]):
        continue
    begins = min(place or version for part in window.parts for place in part.places)
    places = [place for place in kept if place >= begins] + [place for place in kept if place < begins][::-1][:result["horizon"] - 1]
    places = [place for part in window.parts for place in part.places if place in kept] if s["trading_time"] else places
    lines = {list(LINES)[int(name[1:]) % 3]: version - place for place in places for name in differing[place] if name in window.column or result.get("market_neutral") or result.get("residual")}
    named = {*result["missing_lines"], *result["late_quotes"], *result.get("overdue_lines", ()), *result["silent_lines"]}
    seen["windows that differ from the file's"] += bool(lines)
    need("G8 a window equals the file's, or names the lines", lines.keys() <= named | ({"b"} if "site.far" in named else set()), *where, lines, named)
    left = np.ones(len(window.column), bool)
    for group in result["groups"]:
        try:
            window._check_group(group, left)
            need("G3 M5 groups and their figures", True)
        except AssertionError as error:
            left[window.columns(group["members"])] = False
            need("G3 M5 groups: " + re.sub(r"[-\d.e]{2,}|\[.*", "", str(error).split(": ")[1]), False, *where, error, {name: value for name, value in group.items() if name != "members"})
    need("M4 a short list leaves no clique", len(result["groups"]) == s["groups"] or "notice" in result or len(result["groups"]) < s["groups"] and not lists.has_clique(window.adjacent[np.ix_(left, left)], s["min_size"]), *where)
for note in of["replay"]:
    for (view, version), result in shown.items():
        if view == note["view"] and "digest" in result and (note["flags"] or [0, run["first_version"]])[1] <= version <= last:
            need("G2 replay gives the live digest", note["digests"].get(str(version)) == result["digest"], view, version, note["flags"], note["digests"].get(str(version)), note["said"][:200])

covered = {}
for note in of["message"] + of["followed"]:
    m, view, by = note["m"], note["view"], f"{note['by']} {note['view']}"
    if m["type"] == "restored":
        need("C4 Restored only after a restore", any(-60 < m["after"] - top_ <= 0 for top_, _ in restores), by, m, restores)
        covered[by] = m["after"]
    if m["type"] not in ("result", "skipped"):
        seen[f"{m['type']} {m.get('reason', '')}"] += 1
        continue
    low, high = (m["version"],) * 2 if m["type"] == "result" else (m["from"], m["to"])
    is_repeat = note["k"] == "followed" and covered.get((by, "pid")) != note["pid"] and high == covered.get(by)
    need("G4 each version once, in order", is_repeat or covered.get(by, low - STEP) + STEP == low <= high, by, covered.get(by), low, high, faults(low - 5, high + 5))
    covered[by], covered[by, "pid"] = high, note.get("pid")
    if m["type"] == "skipped":
        seen["skipped " + m["reason"]] += high - low + 1
        for version in span(low, high + 1) if not is_void(high, note["at"]) else ():
            result = shown.get((view, version))
            in_force = view[0] == "l" or any(each["name"] == view for each in settings_at(version)["views"])
            need("G4 a skip's reason is true", {"no quotes": not result or result.get("no_quotes"), "pipeline behind": not result and in_force, "no graph": not result or "digest" not in result, "view not in force": not result and not in_force}.get(m["reason"], note["k"] == "message" or not result), by, version, m, faults(version - 2, version + 2))
    elif note["k"] == "message" and note["by"] != "slow":
        age = (note.get("socket_at") or note["read_at"]) - low
        need("G5 timely or late", m["late"] or age < 2.05 or any(each.split()[0] in ("thin_link", "power_cut") for each in faults(low, low + age)), by, low, age, faults(low, low + age))
for by, high in covered.items():
    if isinstance(by, str):
        need("streams go on", high >= last - 8 or by.startswith("slow") or by[-2] == "m" and (by[-2:], last) not in shown, by, high, last)
for name in {note["by"] for note in of["followed"]}:
    held = {}
    for note in (note for note in of["followed"] if note["by"] == name):
        view, m = note["view"], note["m"]
        held = {version: each for version, each in held.items() if version <= m["after"]} if m["type"] == "restored" else held | ({m["version"]: m} if m["type"] == "result" else {})
    for version in span(max(min(held), run["first_version"]), last - 8):
        due = history[view, run["publishers"][0]][version]
        if due != "deleted" and "no_quotes" not in due:
            need("C4 a follower's record is the history", held.get(version, {}).get("digest") == (due.get("digest") if isinstance(due, dict) else None), name, version, version in held, str(due)[:40], restores)


def differences(a, b, path=""):
    if isinstance(a, dict) and isinstance(b, dict):
        return [each for name in (a.keys() | b.keys()) - AGED - {"edges", "digest", "unmatched", "symbols"} | ({"events"} if "gaps" in a else set()) for each in differences(a.get(name), b.get(name), f"{path}.{name}")]
    if isinstance(a, list) and isinstance(b, list) and len(a) == len(b):
        return [each for n, pair in enumerate(zip(a, b)) for each in differences(*pair, f"{path}[{n}]")]
    return [] if a == b or isinstance(a, float) and isinstance(b, float) and abs(a - b) < 0.011 else [f"{path}: {str(a)[:150]} / {str(b)[:150]}"]


for note in of["spells"]:
    if need("H4 history answers", note["status"] == 200, note) and note["answer"]["earlier"] is None:
        within = {version for spell in note["answer"]["spells"] for version in span(spell["from"], spell["to"] + 1)}
        for version, result in history[note["view"], note["host"]].items():
            if isinstance(result, dict):
                need("H4 spells follow from results", (version in within) == any(note["symbol"] in g["members"] for g in result["groups"]), note["host"], note["path"], version, version in within)
again = {note["path"]: note for note in of["asked again"] if note["status"] != 429}
for note in of["asked"]:
    kind = re.sub(r"\d+", "", note["path"].split("?")[0])
    seen[f"{kind} {note['status']} {note['answer'].get('cause', '')}"] += 1
    if note["status"] == 200 and not is_void(note["version"], note["at"]) and note["path"] in again and again[note["path"]]["answer"].get("cause") != "deleted":
        need("H1 the same answer later: " + kind, not (found := differences(note["answer"], again[note["path"]]["answer"])), note["path"], "asked after", round(note["t0"] - note["version"], 1), found[:3], faults(note["t0"] - 3, note["t1"]))
    elif note["status"] == 404 and not is_void(note["version"], note["at"]) and note["answer"].get("cause") not in ("not yet", "deleted") and note["path"] in again:
        need("H4 what was denied stays absent", again[note["path"]]["status"] == 404, note["path"], note["answer"], round(note["t0"] - note["version"], 1), faults(note["t0"] - 3, note["t1"]))
events = {}
for note in of["events"]:
    need("M9 the same events", note["status"] == 200 and events.setdefault(note["view"], note["answer"]["events"]) == note["answer"]["events"], note["view"], note["host"], note["status"])
for note in of["message"]:
    if "events" in note["m"] and run["first_version"] <= (version := note["m"]["version"]) <= last and not is_void(version, note["at"]) and history[note["view"], run["publishers"][0]][version] != "deleted":
        need("M9 the same events", note["m"]["events"] == [each for each in events[note["view"]] if each["version"] == version], note["by"], note["view"], version, note["m"]["events"])

alerts, books = of["all alerts"][0]["answer"]["alerts"], {note["name"]: note["positions"] for note in of["book"]}
seen.update(f"alert {each['kind']} {each.get('reason', '')}" for each in alerts)
watched = [note["m"]["id"] for note in of["watched alert"] if "id" in note["m"]]
need("R6 each alert is watched once", len(set(watched)) == len(watched) and {each["id"] for each in alerts if each["version"] < last - 35} <= set(watched), len(watched), len(alerts))
change = lambda version: np.where((abs(x := whole.changes.get(version, whole.at(version))) <= 10**6) & (x == whole.at(version)), x, np.rint(x / (1 - x / 2e7)))
for note in of["rule"]:
    terms, name, excused, low = note["answer"], note["name"], set(), {}
    if note["status"] >= 300:
        continue
    view, when, book = name.split("-")[0], terms["when"], books.get(terms.get("book", "").split("@")[0], {})
    for each in alerts:
        if each["rule"] in ("", name) and each["kind"] == "interrupted":
            low[each["rule"]] = min(low.get(each["rule"], 2**40), each["version"])
        elif each["rule"] in ("", name) and (each["kind"] == "resumed" or not each["rule"]):
            excused |= set(range(min(low.pop(each["rule"], 2**40), each["since"]), each["version"] + 1))
    excused |= set(range(min(low.values(), default=last), last + 1))
    for kind in low:
        need("R3 an interruption ends", low[kind] > last - 15 or any((view, v) not in shown or (r := shown[view, v])["window"] < 12 * r["horizon"] for v in span(last - 8, last)), name, low)
    own, names = [each for each in alerts if each["rule"] == name], set(terms.get("symbols", ())) | set(book)
    for key, times_ in collections.Counter((each["kind"], each["version"], each.get("group"), each.get("since"), each.get("reason")) for each in own).items():
        need("G10 an alert is recorded once", times_ == 1 or key[4] in ("no such view", "window too short"), name, key, restores)
    raised, ends = [each for each in own if each["kind"] == when], {each["since"]: each["version"] for each in own if each["kind"] == "ended"}
    ends = {each["version"]: min([ends.get(each["version"], 2**40)] + [lost["version"] for lost in own if lost["id"] > each["id"] and lost.get("reason") == "no such view" and lost["kind"] == "interrupted"]) for each in raised}
    over = {}
    for version in span(max(terms["first_version"], run["first_version"]), last - 3):
        result = shown.get((view, version))
        seen["rule versions " + ("excused" if version in excused else "checked")] += 1
        if not result:
            need("R3 no result and no notice", version in excused or version not in whole.by_version or history[view, run["publishers"][0]][version] == "deleted", name, version, history[view, run["publishers"][0]][version], faults(version - 3, version + 3))
            continue
        if "threshold" not in result:
            continue
        groups = [g for g in result["groups"] if ("rests_on" not in g or len(g["members"]) >= 10) and (not names or names & set(g["members"])) and "closed" not in result.get("notice", "")]
        value = {g["id"]: g.get("move_sd", 0) if when == "move" else sum(abs(book.get(n, 0)) for n in g["members"]) / sum(map(abs, book.values())) for g in groups} if when in ("move", "share") else {}
        if when == "crowd":
            over[version] = [g for g in groups if len(g["members"]) >= terms["size"] and "rests_on" not in g and not g.get("warming_up")]
            for g in over[version] if version not in excused else ():
                need("R1 a crowd is told", any(each["version"] <= version for each in raised), name, version)
        elif when == "pnl" and is_whole:
            gain = sum(change(v)[whole.symbols.index(n)] * held for v in span(version - 3 * STEP, version + 1) for n, held in book.items()) / 1e7
            value = {0: min(gain, 0)} if all(abs(change(v)[whole.symbols.index(n)]) < 1e6 for v in span(version - 3 * STEP, version + 1) for n in book) else {}
        if when in ("move", "share", "pnl") and version not in excused and any(abs(each) > terms["above"] + 0.006 for each in value.values()):
            need(f"R1 a breach is told: {when}", any(since <= version < end for since, end in ends.items()), name, version, value, ends, faults(version - 3, version + 3))
        for each in (each for each in raised if each["version"] == version):
            if when == "crowd":
                need("R1 an alert is true", each["group"] in [g["id"] for g in over[version]], name, each)
            elif when in ("move", "share") or value:
                need("R1 an alert is true", abs(value.get(each["group"] if when != "pnl" else 0, 1e9) - each["value"]) < 0.02, name, version, each["value"], each.get("group"), value)
    if when == "event":
        due = {(each["kind"], each["version"], each["id"]) for each in events[view] if terms["first_version"] <= each["version"] < last - 3}
        told = {(each["kind"], each["version"], each["group"]) for each in own if each["kind"] in ("formed", "grew", "broke_up") and run["first_version"] <= each["version"] < last - 3}
        for event in due | told:
            need("R1 each event is one alert", event in due and (event in told or event[1] in excused) or history[view, run["publishers"][0]][event[1]] == "deleted", name, event, event in due)

for promise, count in sorted(counts.items()):
    if breaches.get(promise) or "-v" in sys.argv:
        own = breaches.get(promise, [])
        print(f"{count:9} {len(own):5} {promise}", *(f"\n        {each[:520]}" for each in own[::max(1, len(own) // 4)][:5]))
print(len(of["fault"]), "faults;", len(timeline), "settings;", restores, sum(counts.values()), "checks;", dict(sorted((+seen).items())) if "-v" in sys.argv else "")
(folder / "verdict.json").write_text(json.dumps(dict(counts=counts, breaches=breaches, seen=+seen, faults=collections.Counter(each["kind"] for each in of["fault"])), default=int))
sys.exit(bool(breaches))
