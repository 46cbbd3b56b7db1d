# A held stream says `no quorum` until its next result

**Open.** A tester (a model) found it in the change that [keeps streams open through an outage](../after-an-outage.md).

**How it showed.** With a step of 30 s the gateways were paused for 3 s. `/v1/latest` then gave 200 again, but a list view's stream had last said `no quorum`, and said no more until the next result.
Such a stream used to be hung up. `watch` stayed stale in 0.8.0 too, and the browser recovers. The error is on the safe side: nothing stale passes as live.

No fix was tried. `tests/bugs/test_stale_after_a_pause.py` is expected to fail.
