"""How soon the generator's planted groups reached the screen in a recorded run.

    python3 bench/end_to_end/planted.py FOLDER

FOLDER holds screens.jsonl and truth.jsonl, as `--keep` leaves them. It prints a line for each
buried group that formed during the run, and then a summary as JSON.
"""

import argparse
import json
import statistics
from pathlib import Path

from commands import Json

# A planted group counts as shown when one group holds this share of its members.
SHOWN_SHARE = 0.8


def read_truth(truth: Path) -> list[Json]:
    with truth.open() as lines:
        return [json.loads(line) for line in lines]


def shows(result: Json, plant: Json) -> bool:
    members = set(plant["members"])
    needed = SHOWN_SHARE * len(members)
    return any(len(members.intersection(group["members"])) >= needed for group in result["groups"])


def outranks(result: Json, plant: Json) -> bool:
    """Whether what the earlier groups leave of the plant is larger than some group."""
    left = set(plant["members"])
    for group in result["groups"]:
        if len(left) > len(group["members"]):
            return True
        left.difference_update(group["members"])
    return False


def count_shown(results: dict[int, Json], plants: list[Json]) -> Json:
    """Over the versions at which a plant is a clique, and is large enough to rank."""
    pairs = [
        (result, plant)
        for plant in plants
        for version, result in results.items()
        if plant["from"] <= version <= plant["to"]
    ]
    shown = sum(shows(*pair) for pair in pairs)
    missed = sum(outranks(*pair) and not shows(*pair) for pair in pairs)
    return {"planted_due": shown + missed, "planted_shown": shown}


def buried_waits(folder: Path) -> list[Json]:
    """From the close of the window in which each group formed, to its arrival at the first screen.

    For a group that was never shown, `seconds` is how long it could have been.
    """
    with (folder / "screens.jsonl").open() as lines:
        arrivals = [json.loads(line) for line in lines if '"groups":' in line]
    waits = []
    for plant in read_truth(folder / "truth.jsonl"):
        if plant["kind"] != "buried" or plant["from"] <= arrivals[0]["version"]:
            continue
        chances = [a for a in arrivals if plant["from"] <= a["version"] <= plant["to"]]
        if not chances:
            continue
        first = next((a for a in chances if shows(a["message"], plant)), None)
        seconds = (first or chances[-1])["arrival_ns"] / 1e9 - plant["from"]
        waits.append({"from": plant["from"], "shown": bool(first), "seconds": round(seconds, 2)})
    return waits


def summarise(waits: list[Json]) -> Json:
    """The mean is all the waiting over the number shown, so that unfinished waits count too."""
    shown = [wait["seconds"] for wait in waits if wait["shown"]]
    return {
        "formed": len(waits),
        "shown": len(shown),
        "mean_s": round(sum(wait["seconds"] for wait in waits) / len(shown), 2) if shown else None,
        "median_shown_s": round(statistics.median(shown), 2) if shown else None,
        "seconds": shown,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    waits = buried_waits(parser.parse_args().folder)
    for wait in waits:
        outcome = "shown after" if wait["shown"] else "not shown in"
        print(f"formed at {wait['from']}: {outcome} {wait['seconds']:.2f} s")
    print(json.dumps(summarise(waits)))


if __name__ == "__main__":
    main()
