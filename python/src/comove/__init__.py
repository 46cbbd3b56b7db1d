"""Publish quotes to a comove cluster with `Feed`, and receive its groups with `subscribe`."""

from comove.cluster import Address, Cluster
from comove.error import Error
from comove.feed import Feed
from comove.messages import Group, Message, Result, Skipped, Stale
from comove.outbox import Totals
from comove.subscriber import subscribe, subscribe_async
from comove.values import Price

__all__ = [
    "Address",
    "Cluster",
    "Error",
    "Feed",
    "Group",
    "Message",
    "Price",
    "Result",
    "Skipped",
    "Stale",
    "Totals",
    "subscribe",
    "subscribe_async",
]
