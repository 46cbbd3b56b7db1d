# Only a command founds or restores a log

## The problem

Up to 0.5.0 three empty gateways that heard each other founded a log, and a restore was a `cp` that the log had to guess.
Replaced gateways that were wiped acknowledged quotes into a second log. A restore under clocks that were set back let an
abandoned backup bring its roster back. A single gateway went on past lost entries, and a counter had to carry that news
to every producer. Each had been patched (calls to former seats, dated rosters, a list of losses), and each patch left a case.

## The decision

`comove gateways found` draws an identity and gives the roster to each gateway. If a folder has entries, the new identity
lists the old as its parent. The gate gives no floor while most voters are empty or hold another log. This deleted the
promise stage, lone runs, former seats, dated rosters, the list of losses, the vote that a voteless backup took back, and
the clock in an era.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| What is an empty voter? | "Has no entry" cannot tell a new log's founders from wiped disks. "Has no roster" fails because a survivor tells its roster to two wiped gateways at once. Letting only gateways past the gate tell it fails too, as the survivor may never have restarted. | A stored flag, set when a folder learns of a log from a peer and cleared before it passes the gate. |
| How does a gateway of another log answer polls? | Real answers need a link back, and its roster may not have the asker. | Its refusal of a link counts as an empty disk's answer to the last poll before the previous refusal. |
| How does a running gateway change its log? | Changing it in place touches the gate, the ledger and every caller's tag. | It stores the new roster and starts again. So does a halt. |
| In which order are gateways told? | All at once lets two empty founders start before the backup has restarted, and the backup then goes on in its old era. | The furthest first, each until it has stored the roster. |
| What do sites compare? | Keeping lists of parents on both sides. | The origin: the first identity, which no restore changes. |
| Should several gateways halt on hearing of a restore of their log? | One stray folder of a later restore would stop a sound log. | Only a single gateway does, since only one that has its address in the roster calls it. |
| Is a start with every address changed a restore? | `up --port` would need a step, as would old folders opened elsewhere. | No: all disks move together, and nothing is lost. It is stored only once the peers have answered. |

## What no rule closes

A single gateway's backup from before it grew, started alone with its old file, is a sound folder of a sound log. It
acknowledges quotes until a gateway of the restored log reaches it, and then halts for good. Only a command at every start
would close that. It falls under the assumption that disks are not put back without a restore.

A power cut can leave a hole before sound, unacknowledged entries. A single gateway cannot tell that from damage, and halts.
