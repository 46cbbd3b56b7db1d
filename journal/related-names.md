# Asking about any name

## The problem

Each group detail rebuilt its own window, for every view at every step, on the one thread that all history
used. With a window of 3,000 and eight views, eight at once were reported to take 26 s each and 3.5 GB;
when we tried, release 0.2.0 closed a connection without an answer. And only eight were allowed, where
200 screens were now to ask.

## Choices

- **One view, at the end.** A tape can now absorb steps without computing any view, and open the one that
  is wanted. Those eight details take 0.3 to 1.9 s and 286 MB.
- **Askers meet.** All questions about a view at a version wait for one scene, which remembers its answers.
  A build also waits for another that is about to leave a nearer tape.
- **A run-up.** A tape only goes forwards, so each step back was a rebuild. One now starts 32 steps early
  and leaves a copy there. At 4,000 instruments a step back takes 25 ms, and a rebuild 62.
- **No live window.** Publishers could follow the steps all the time. They read them when asked instead, so
  a cluster that nobody asks pays nothing, and the first question after five idle minutes pays a rebuild.
- **No matrix of standardised returns.** It would be as large as the window, for every version. If one
  series has lost its mean and its fit to the market, the other need not, so a pass over the stored
  integers is enough.

| One pass, processor time on a shared machine | 4,000 instruments | 40,000 |
|---|--:|--:|
| Blocks of 512 columns, vectorised by the compiler | 0.42 ms | 16 ms |
| Blocks of 4,096, with Highway | 0.19 ms | 8.6 ms |

On the virtual machines a whole request went from 3.7 to 1.2 ms. With the first form, 200 screens asking
at the same moment waited 216 ms at p99, and with the second 24; but the askers were also spread from one
machine to four. Fused multiply-adds are turned off, so that publishers on different processors agree on
who follows a group.

## What "follows" means

| Option | Why not, or why |
|---|---|
| Edges to most members | It needs the graph, which a publisher lacks, and says nothing of opposition. |
| The mean correlation with the members | For one group it ranks names as the next does, but it falls with the members' own noise. |
| **The correlation with the mean standardised return** | Chosen. It is the name's loading on what the group shares, and no volatile member dominates. |

Only the last was built. A name counts for its closest group alone, so that exposures add up.

## A wrong guess about size

We expected followers to be a few times the size of a result. At 40,000 instruments 27,000 names followed
some group: 195 KB, or 81 compressed, for each of 10,000 screens every 3 s. As edits of the last answer
they are 17 to 21 KB. We had expected 3; six groups there have thousands of followers each, and names
probably move between them. A character for each instrument against a shared list would be about 14 KB by
our estimate, and was not worth a list to keep in step.

## The other requests

Timing them all showed two more faults. Every screen polls for events and symbols, and each request read
the log for itself, which for symbols takes 65 ms at 40,000 instruments. Equal requests now share one
answer for a second. And an hour of old results was outlined on the thread that feeds the screens; that is
now done beside it.
