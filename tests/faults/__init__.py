"""Records what clients send and receive while a cluster fails, and judges the record.

Nothing here shares code with the system: it is written from docs/ and spec/. See tests/README.md.
"""
