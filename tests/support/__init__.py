"""Runs the built binary, and clusters of it, as a user would."""

from support.cluster import BINARY, LocalCluster, comove, json_lines, wait_for

__all__ = ["BINARY", "LocalCluster", "comove", "json_lines", "wait_for"]
