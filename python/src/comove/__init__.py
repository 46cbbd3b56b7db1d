"""Publish quotes to a comove cluster with `Feed`, and receive its groups with `subscribe`."""

from comove.alerts import Alert, Alerts, Report
from comove.books import Book, BookExposure, Books, Exposure, Stake, Unmatched
from comove.cluster import Address, Cluster
from comove.error import Error, Refused
from comove.feed import Feed
from comove.follower import follow
from comove.gains import BookGain, Gains
from comove.messages import (
    Event, Graph, Group, Groups, LineLag, Message, Restored, Result, Skipped, Stale,
)
from comove.outbox import Totals
from comove.quote_frames import FrameError, feed_frames, replay, send_frame
from comove.result_frames import fetch_events, fetch_groups, fetch_spells
from comove.rules import Rule, Rules
from comove.subscriber import subscribe, subscribe_async, subscribe_many, subscribe_many_async
from comove.trades import Traded
from comove.values import Price
from comove.views import ListView, Views

__all__ = [
    "Address",
    "Alert",
    "Alerts",
    "Book",
    "BookExposure",
    "BookGain",
    "Books",
    "Cluster",
    "Error",
    "Event",
    "Exposure",
    "Feed",
    "FrameError",
    "Gains",
    "Graph",
    "Group",
    "Groups",
    "LineLag",
    "ListView",
    "Message",
    "Price",
    "Refused",
    "Report",
    "Restored",
    "Result",
    "Rule",
    "Rules",
    "Skipped",
    "Stake",
    "Stale",
    "Totals",
    "Traded",
    "Unmatched",
    "Views",
    "feed_frames",
    "fetch_events",
    "fetch_groups",
    "fetch_spells",
    "follow",
    "replay",
    "send_frame",
    "subscribe",
    "subscribe_async",
    "subscribe_many",
    "subscribe_many_async",
]
