# A seal's bytes, and the machines' memory

Two limits in 0.4.0 were each argued from one part of the system, and did not hold for the whole.

## A seal could pass the log's 16 MiB

A seal had three caps: 6 MiB of listed symbols, 4 MiB of gaps and 2 MiB of released symbols. That looks like 12. But an
instrument that loses its slot in a step in which it moves was spelled twice, as an unslotted return and as the old holder
in the trail, and each cap had been tested alone. With 98,000 holders of 64 bytes, a raised `min_moves` and as many others
resuming, the record was 20.1 MB, on which the leader would abort. A smaller `slot_limit` gave the same.

| Option | Why not |
|---|---|
| One counter, from which gaps take what the slots leave | My first plan. In that very case it keeps about 21,000 of the 59,000 gaps that the old cap kept, and a lost gap is a wrong move. The part that cannot wait is also 16.6 MB at worst by itself, which leaves too little for the reports of the sites' lines. |
| Give slots up over several seals | A lowered `slot_limit` would not hold at once, and "only movers hold slots" would need an exception. |
| Carry gaps over to the next seal | A queue in every checkpoint, which needs a bound of its own. |
| List fewer bytes of symbols | It lowers a stated limit, and an upgraded log may be over it already. |
| Split a seal over several records | A leader can fail between them. |
| The trail refers to symbols that its step spells, and releases take what is left | Chosen. |

The same case is now 14.1 MB, with the same gaps. No step changes, so old logs give the same windows with no rule of their
own. Only the count of released symbols depends on the record's format, because it decides the numbers of later symbols.
Releasing is the one part that can wait at no cost. `seal_budget.hpp` adds up the rest, and the build fails if a raised limit
no longer fits.

The budget must not touch a step for a second reason. The trail's size depends on how far the lines had run ahead, so gaps
that yielded to it would differ between a live feed and its file.

Followers now build the trail too, and drop it, so that they measure what the leader measured. A field that is later added
to a step changes that measure, and so needs a new format if the book writes it.

Gaps past their 4 MiB were left out in silence, so a group's move could lack a night's change with nothing to show it. It takes 59,000 symbols of 64 bytes resuming in one
step, or 150,000 of 21; those of up to 9 bytes always fit. The record has no room for more, so the step counts them, and `notice` says so while a window reaches it.

## The limit on slots ignored memory

`plan` checked the machines' memory for the instruments that it was told of, and then forgot it. The running limit came from
`stripes` alone: 40,000 for one stripe, on any machine. I planned for 4,000 on one host of 3 GB, and sent 40,000 at 100,000
quotes a second for 55 s, with 300 s of history. These are the sums of the 13 nodes' peak resident sizes, from one run each.

| | Slots | Memory |
|---|---|---|
| 0.4.0 | 40,000 | 5.9 GB |
| With the memory in the cluster file | 13,742, and each result says that 26,258 have no edges | 2.4 GB |

| Option | Why not |
|---|---|
| `--instruments` is the limit | It is an estimate. Listing 4,001 would have no edges on a machine that is nearly empty. |
| `plan` writes the number that fits | Views and windows change while the cluster runs, and the number with them. |
| Nodes report their free memory | The limit shapes digests, and would follow whatever else runs on a machine, and who leads. |
| `plan` writes each host's memory, and the leader searches `plan`'s own model for the most that fit | Chosen. One model serves the plan, a change of settings and the seal. |

The model is asked for a crash, which is 1.5 times the usual need. Instruments without a slot are not in it, though nodes keep
their returns: they live in that margin, and probably explain why the model gives 2.0 GB where 2.4 were
measured. A limit that fell as they grew would shrink the slots, and rebuild the farm, at every new listing. So a flood near the
bound of 262,144 instruments can still outgrow a very small machine.

Files of earlier releases, and those that `up` writes, declare no memory and keep the limit of their stripes.
