"""Which publisher a subscriber's link tries next."""

import random
from collections import Counter
from collections.abc import Collection, Iterable

from comove.cluster import Address, Cluster


def _hash(text: str, value: int = 2166136261) -> int:
    """FNV-1a."""
    for byte in text.encode():
        value = (value ^ byte) * 16777619 & 0xFFFFFFFF
    return value


def order_for(view: str, publishers: Iterable[Address]) -> list[Address]:
    """The order in which all screens of a list view try them, so that they gather on two."""
    name = view.partition("@")[0]
    return sorted(publishers,
                  key=lambda each: _hash(name, _hash(str(each), _hash(name, _hash(str(each))))))


class Rotation:
    """Gives each link the publisher that has been free for longest. One in another link's zone is
    passed over, until the link has failed as often in a row as there are publishers elsewhere."""

    def __init__(self, cluster: Cluster, views: Collection[str] = ()) -> None:
        self._zones = cluster.zones
        self._free = random.sample(cluster.publishers, len(cluster.publishers))
        if len(views) == 1 and (view := next(iter(views))) not in ("", *cluster.views):
            self._free = order_for(view, cluster.publishers)
        self._taken: dict[int, Address] = {}
        self._advised: dict[int, Address] = {}
        self._failures: Counter[int] = Counter()

    def take(self, link: int) -> Address:
        in_use = {self._zones.get(other.host) for other in self._taken.values()}
        elsewhere = [each for each in self._free if self._zones.get(each.host) not in in_use]
        publisher = (elsewhere if self._failures[link] < len(elsewhere) else self._free)[0]
        if (advised := self._advised.pop(link, publisher)) in self._free:
            publisher = advised
        self._free.remove(publisher)
        self._taken[link] = publisher
        self._failures[link] += 1
        return publisher

    def follow(self, link: int, addresses: Iterable[str]) -> bool:
        """Has the link's next publisher be the first of these that is free, and is not in another
        link's zone unless its present one is too. False if there is none."""
        barred = {self._zones.get(other.host) for other in self._taken.values()}
        barred.remove(self._zones.get(self._taken[link].host))
        free = {str(each): each for each in self._free if self._zones.get(each.host) not in barred}
        for address in addresses:
            if address in free:
                self._advised[link] = free[address]
                return True
        return False

    def note_success(self, link: int) -> None:
        self._failures[link] = 0

    def give_back(self, link: int) -> None:
        self._free.append(self._taken.pop(link))
