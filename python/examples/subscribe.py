"""Prints each version's groups until interrupted.

Usage: python3 subscribe.py CLUSTER_FILE
"""

import sys

import comove

for message in comove.subscribe(sys.argv[1]):
    match message:
        case comove.Result(version=version, late=late, groups=groups):
            print(version, "LATE" if late else "ok", [group.members for group in groups])
        case comove.Skipped(first, last, reason):
            print(f"{first} to {last} skipped: {reason}")
        case comove.Stale(reason=reason):
            print(f"stale: {reason}")
