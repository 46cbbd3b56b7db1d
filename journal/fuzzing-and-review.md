# Fuzzing, and reading the code against its libraries

## The problem

The simulator's faults are those of honest programs on bad machines. It never sends a malformed byte, and
it runs neither Asio nor a real folder. It also cannot run for weeks. So three other checks were made,
apart from the writing of the code: fuzzing, reading the code beside the source of what it calls, and
the end-to-end tests under sanitizers.

## The fuzzers

`tests/fuzz` has 14 libFuzzer targets, built with Clang 19 under AddressSanitizer and
UndefinedBehaviorSanitizer. Each checks a property as well as survival, and says which in its first line.
The runs below are of two minutes on one core of a 32-core AMD EPYC VM, at a load of 35 to 70 from other
jobs.

| Target | Inputs tried | Found before the fixes |
|---|---|---|
| `frames` | 562,192 | |
| `quote_batch` | 926,657 | |
| `edge_set` | 1,141,623 | |
| `dimacs` | 488,416 | |
| `quote_text` | 200,548 | an abort, within 200 inputs |
| `quote_file` | 43,983 | |
| `table` | 671,000 | |
| `cluster_file` | 162,164 | |
| `hosts_file` | 60,636 | |
| `screen_messages` | 1,006,881 | versions out of order, within 400 |
| `http_request` | 99,784 | |
| `log_files` | 21,030 | a wrong checkpoint, within 300 |
| `clients` | 3,440 | |
| `nodes` | 3,068 | |

The last two run a whole cluster for each input, at about 25 a second, so they are shallow. The runs of
`quote_file`, `cluster_file`, `http_request`, `clients` and `nodes` came before the fixes, and `quote_file`
missed the abort that `quote_text` found at once. Small targets are worth having beside large ones.

- **Messages are changed in their encoding.** The lite protobuf runtime has no reflection, which
  libprotobuf-mutator needs. A scrambler of about 80 lines walks tags and lengths instead, and needs no
  upkeep when a message gains a field.
- **The log's files are damaged, not invented.** Random bytes never pass a checksum, so the target cuts,
  splices, swaps and deletes the files of a sound folder.
- **Replicas are trusted.** Their messages, and the steps that gateways send, are not scrambled. A replica
  that lies is outside Raft's model, and several invariants would rightly abort.
- **`-seed` alone does not repeat a run.** Three runs of `log_files` with one seed kept 109, 119 and 134
  inputs, even with `-use_cmp=0`. With address randomisation off as well, all three kept 118. CI does that.

## Faults

| Found by | Fault | Fix |
|---|---|---|
| Reading libraft | It counts the entries since its last snapshot in an `unsigned`, and we reported a snapshot only at start-up. A small program that submitted 2^32 entries was given index 2 for entry 4,294,967,298. At 4,000 entries a second that takes 12 days, on all replicas at once. | Report a snapshot every 16 entries, which is also often enough for the simulator to exercise it. The same program then passed 2^32. |
| Fuzzing | fmt 9's `{:?}` ends the process on some text that is not UTF-8, so a bad cell could abort `replay` in place of a message. | `in_quotes()`. |
| Fuzzing | One of the log's files copied over `checkpoint` passed its checksum, and parsed, since protobuf messages do not name their type. | The checksum is seeded with the file's name. |
| Fuzzing | A skip with `from` after `to` reached the screen. | Refused. |
| Reading | `gen` and `feed` read the log's head as readers, so they failed with only the feed token. Every test had held all the tokens. | The leader sends the head to producers. |
| Reading | The view token could fill all 4,096 places for readers or clocks, and shut out nodes that reconnect. | Each token has 1,024 places. |
| Reading | Each reader could leave 32 MiB unread, with no bound on the sum. | 256 MiB in all. |
| Reading | Only publishers raised their limit on open files. The usual 1,024 equals the bound on callers that have not said Hello, so strangers could use up a gateway's descriptors, and `entropy()` opened a file. | Every node raises it, and `entropy()` opens nothing. |
| Reading | Asio guards its sockets against SIGPIPE, but not standard error. A node, or `up` with its whole cluster, died if the reader of its log did. | Ignored. |
| Reading | A data folder that already existed was taken to be durable, though whoever made it had not synced its parent. | The folders above are synced at start. |
| Reading | A link that was paused just after a write had failed had nothing left to report its end. | It fails at the pause. |
| Sanitizers | The `threads` preset did not compile: GCC warns of Asio's fences. | The warning is off there. |
| Sanitizers | The test of `gen --part` did not declare its lines, and the slower build let one part start after history was sealed. | Declared, as the manual says. |
| Sanitizers | The test of a restarted generator waited for a version that never comes if history takes over 2 s to send. | It waits for the end of its own data. |

Neither sanitizer reported anything in the end-to-end tests. Under ThreadSanitizer, at a load near 90, two
tests that need speed timed out: the recorded market as history, and stage times under the `desk` load. CI
runs only the tests that need none. With the snapshots in, 600 further seeds of the log's simulation passed
for three replicas and for five.

## What was read and found sound

- **libraft.** Each duty and each guard was traced through the library's source: who frees a batch, the
  reply to an older term, the commit index that falls, truncation under a pending write, `last_stored` in
  vote requests, and the events that abort a candidate.
- **The gate for five.** Schedules were tried on paper against each rule: a leader whose disk lags its
  memory, an old disk whose stale tail has a higher term than the floor, a witness that is wiped after it
  votes, and a peer that is discarding its log. None broke it. This is a second argument, not a proof.
- **Asio and Beast.** One read and one write at a time, buffers owned by their handlers, and closing during
  a handshake. Beast's wait for the peer's end after a closing frame has no timeout, but the next heartbeat
  fails and closes the socket. (That last was wrong: see [network-edge.md](network-edge.md).)

## Left open

- The feed token could define 65,536 symbols, and none is ever dropped, so correlators planned for 4,000
  would have run out of memory at every restart. Since closed: the leader refuses symbols beyond what the
  stripes can hold.
- A 4 MiB frame of empty messages parses into two million objects before it is refused, on the gateway's
  one thread. A producer that repeats this can cause elections. This was not measured.
- Before the first live seal, a producer that starts run after run can grow the open windows past their bound.

The last two have since been measured and closed: see [network-edge.md](network-edge.md).
