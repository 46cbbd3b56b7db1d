"""A hundred Python clients. When its input ends, it prints what each has had."""

import asyncio
import dataclasses
import json
import os
import sys
import zlib
from pathlib import Path
from typing import Any

VIEWS = 60 * ["default"] + 30 * ["list0"] + 10 * ["moving"]


def mark(digest: str, groups: list[dict[str, Any]]) -> int:
    return zlib.crc32(repr([digest, [(it["id"], it["members"]) for it in groups]]).encode())


async def _follow(file: Path, view: str, covers: list[tuple[int, int, int | str]]) -> None:
    import comove
    async for it in comove.subscribe_async(file, view):
        if isinstance(it, comove.Result):
            groups = list(map(dataclasses.asdict, it.groups))
            covers.append((it.version, it.version, mark(it.digest, groups)))
        elif isinstance(it, comove.Skipped):
            covers.append((it.first, it.last, it.reason))


async def _main(folder: Path) -> None:
    sys.path.insert(0, str(folder / "client/site"))
    screens: list[tuple[str, list[Any]]] = [(view, []) for view in VIEWS]
    following = asyncio.gather(*(_follow(folder / "user-ann/cluster.toml", *it) for it in screens))
    await asyncio.to_thread(sys.stdin.read)
    assert not following.done(), following
    print(json.dumps(screens), flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(_main(Path(sys.argv[1])))
