# Events and halts

Session 1.

**The problem.** A halted name's returns are 0. So its correlation with its group seems to fall, and to rise when it returns. In a market that is correlated near the
threshold, a list view raised a false `formed` in 22 of 120 made files, and a false `broke_up` in 7. Two earlier fixes followed the groups' identities, which such a market blurs.

**Options.** Raising nothing within two windows of a member's halt is simple, but loses every true event of a group with one halted name. Keeping each member's past in a list's
result costs room in every result. Chosen: the evidence is tested again without the halted members, by one function for a rise and for a fall. The hindsight has the returns already.
A pause counts only if it is eight times the name's usual one, so that thin names are not all halted, and only where others moved, so that a night is no halt.

Files with an event, of 40 each, in a list view:

| Made files | 0.6.0's rules | 0.7.0 | Now |
|---|--:|--:|--:|
| Half of a group halts, market at 0.45, window 60: `formed`, `grew`, `broke_up` | 3, 1, 16 | 2, 1, 8 | 0, 0, 0 |
| The same at window 120 | 20, 2, 31 | 11, 2, 0 | 0, 0, 0 |
| The same with no market, window 60 | 1, 0, 17 | 0, 0, 3 | 0, 0, 0 |
| True: the others part during the halt, `broke_up` | 16 | 16 | 16 |
| True: a group forms just after two members' halt, `formed` | 7 | 7 | 7 |
| True: four kinds of correlated market, of 160, `formed` | 131 | 107 | 107 |

The last row is unchanged, so a list still lacks 10 of the 69 that the market's view raised there, where 0.6.0's rules lacked 7. Those rules also called 17 of 40 shed pieces formed, against 1.

## A replay's lead-in

`replay --from` searches 121 earlier versions for the sake of events, and did so at the full `--effort`. One version of 600 instruments at effort 10 took 0.83 s of processor time with the
lead-in at an eighth of the default effort, and 0.50 s at a thirty-second, of which 0.43 s is not search. 122 versions take 3.9 s. A list keeps the default effort, with which it has its live groups.
