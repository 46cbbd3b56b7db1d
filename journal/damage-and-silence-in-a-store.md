# Telling damage from an outage, and waiting for no place

The developer and the testers were models.

**Damage.** A store that checks its own sums never returns wrong bytes. MinIO answers 503, or breaks off the body, and a disk gives `EIO`.
The store's layer now decides. If one object keeps failing alike, and after each failure the store says that a name beside it does not exist, the read gives no bytes.
Every caller already took wrong bytes for damage, so none changed. A new kind of exception would have needed a handler at each of them.

A false verdict is the risk. So S3's `SlowDown`, 429, 502, 504 and timeouts never count, and a broken body must break at the same byte.
A backup also refuses a place that has a `newest` and no readable point. A command waits 10 s for each rotten object, and then remembers it.

**Silence.** A call to a shared folder can block for ever, and cannot be cancelled.

| Option | Against |
|---|---|
| A lane and a state machine for each place | The upload is the hardest code of the archive, and one logged state covers both places. Reads and commands would still hang. |
| A thread for each call | A bucket's connection belongs to its thread, so each call would shake hands anew. |
| **A few threads for each place, a deadline for each call, and failing at once after a silence** | Taken. It is one wrapper, below everything. |

**What is left.** The turn that first meets the silence still takes 20 s, so the sound place gets that one upload late. A read waits 1 s, once, and then prefers the other place.

**Cost.** Each write copies its object once more, and a whole read of a file asks for its size first. On a busy machine, `verify` of a folder of 60 KB took 30 and 36 ms against 30 and 37 in 0.8.0, and of 2.3 MB 36 and 38 against 34 and 41. `restore` took 46 to 54 ms against 35 to 123. We timed no large archive.
A thread may be left in a call when the program exits, so OpenSSL is no longer cleaned up then.
