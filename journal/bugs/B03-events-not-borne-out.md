# Events from ties, old steps and opening bells (B3 to B5)

**Found by** a model that audited release 0.4.0.

**How it showed.** A replay shared two of a cluster's seven events. Twelve of 19 came as the open left the window, and a bell made a crowd.

**Cause.** Being firm depended on the last listed group, and the evidence compared whole windows.

**Fix.** A group is firm if it is well above `min_size` and no slice of a larger one, and the newest steps must bear out the change. [Newest steps](../newest-steps.md) has the options and figures.

**Test.** The cases of slices, loud steps and bells in `tests/e2e/test_events.py`.

**Cost.** A link that is barely over the threshold often raises no `formed`: 8 of 20 at 0.6, against 20.
