# A place that hung stopped the other, and nothing alerted

**Found by** a model that tested the archive.

**How it showed.** Uploads and reads stopped, `archive set` could not replace it, and a gateway no longer ended. With a silent bucket neither alert could fire.

**Cause.** Calls to a folder had no deadline, and reads always asked the first place first. The age was that of the further place. A turn that was overtaken dropped its error.

**Fix.** [Telling damage from an outage](../damage-and-silence-in-a-store.md) has the deadlines. The age now stands still while a place lags or a first upload runs, and an overtaken turn keeps its error.

**Test.** `tests/operations/test_failing_places.py` and `tests/unit/objects`.
