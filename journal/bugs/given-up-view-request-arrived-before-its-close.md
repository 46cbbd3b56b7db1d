# A request for a view arrived before the news that it was given up

**Found by** a tester (a model), on real processes.

**How it showed.** A proxy held up a creation, which was ended. The view was made and dropped. The request then arrived, 0.2 s before its close, and brought the view back with its shares. A held-up share or drop also undid a later request that had changed nothing.

**Cause.** The fence of [225](225-dropped-view-came-back.md) was read when the publisher decided. Until then the only guard was that the connection had closed.

**Fix.** `GET /v1/views` gives the catalog's revision. The command line, Python and the screen send it as `Seen-Revision`, and the publisher refuses a change whose fence is newer. A client that still waits asks again.

**Cost.** One more request for each change. Any reader can see how many changes the catalog has had. A bare HTTP caller has the promise only with the header: without it, a held-up request has the same bytes as a new one, on a connection that is just as open.

**Test.** The first three of `tests/e2e/test_given_up.py`.

**Passed over.** Requiring the header, which would break every caller that follows the manual of 0.6.0.
