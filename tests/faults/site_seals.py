"""When each site sealed each version, and without which lines, as its own log has it."""

import asyncio
import contextlib
import itertools

from faults import wire
from faults.line import SECOND

ARCHIVE, QUERY, PAGE = 8, 5, 6
PURPOSE_READ, RECORDS, SEAL = 3, 5, 5


def collect(target, note):
    for site, line in {site: line for line, site in target.sites_by_line.items()}.items():
        for seal in read(target.for_line(line)):
            note("site seal", site=site, **seal)


def read(target):
    for seal in asyncio.run(_seals(target)):
        step = dict(wire.fields(seal))
        yield {
            "version": step[1], "previous": step.get(2, 0), "sealed": step[8] / SECOND,
            "missing": [name.decode() for field, name in wire.fields(seal) if field == 7],
        }


async def _seals(target):
    async with asyncio.timeout(60):
        for address in itertools.cycle(target.gateways):
            with contextlib.suppress(OSError, EOFError):  # Only the leader answers.
                return await _seals_at(target, address)
            await asyncio.sleep(0.05)


async def _seals_at(target, address):
    reader, writer = await asyncio.open_connection(*address, ssl=target.tls)
    with contextlib.closing(writer):
        writer.write(wire.hello(target, PURPOSE_READ, "view_token"))
        seals, position = [], 0
        while position is not None:
            writer.write(wire.frame({ARCHIVE: {QUERY: {1: 1, 2: RECORDS, 3: position, 4: 2**62}}}))
            page = await _page(reader)
            said = dict(wire.fields(page))
            if error := said.get(2):
                raise ConnectionError(error.decode())
            seals += [body for field, record in wire.fields(page) if field == 7
                      for kind, body in wire.fields(record) if kind == SEAL]
            position = said.get(3)
        return seals


async def _page(reader):
    while True:
        if page := dict(wire.fields((await wire.receive(reader)).get(ARCHIVE, b""))).get(PAGE):
            return page
