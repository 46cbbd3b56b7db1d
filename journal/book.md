# What a group means for a book

## The problem

A group is a clique, so it holds only the names that correlate with every other member. Many more move with
it. Counting members alone told a trader that most of a book was in no group, which reads as "not crowded".

To size that, 20 books were drawn at random from the S&P 500 names in the recorded minute bars of February
2022: 100 names each, with lognormal sizes. The file was fed to a cluster with `--step 60 --trading-time`,
and each book was laid over the results and followers at half past each hour from 10:30 to 15:30 on 9, 10, 11
and 14 February. These are mean shares of gross:

| View | In members | In followers | In opposers | Together |
|---|---|---|---|---|
| Plain, 0.5, all 24 versions | 32.6% | 33.7% | 0.0% | 66% |
| The same, on a calm day (9 February, 15:30) | 15.5% | 23.0% | 0.0% | 39% |
| The same, in the sell-off (11 February, 15:30) | 57.4% | 34.0% | 0.0% | 91% |
| Robust and market-neutral, 0.4, all 24 | 21.2% | 23.0% | 0.0% | 44% |

So members are about half of the story. The guess that a market-neutral view would have opposers was wrong
for these books: they round to nothing in both views. They are shown all the same, as a book may hold
inverse funds or bonds, which these did not.

## Choices

| Question | Options | Choice |
|---|---|---|
| How the page learns who follows | Ask about the names held; ask for all while a book is loaded; always ask for all | Always. The first gives the book away, and the second that there is one. |
| What that costs | | A median of 3.2 KB an answer here, but 195 KB at 40,000 instruments. So screens ask for the same every third version, as edits of the last answer. |
| One figure or three | Add followers into the group's net; keep them apart | Apart. A follower is a weaker claim, and an opposer has the other sign. Only the bar and its tooltip fold them into one bet. |
| The share alert | Members only; members and followers under one cause; two causes | Two causes with one threshold. With one cause, a book that is always near a big group would alert once, and stay silent when the members themselves passed the mark. |

Counting followers does not flood the alert. In the plain view, of the 480 pairs of book and version, one
group held over 25% by its members in 16%, and with its followers in 28%. For 50% those were 0% and 1%.

## What failed

**Fresh members with older followers.** The first panel joined each new result to the last followers that
had been read, less any name that had since become a member. Nothing was counted twice, and the tests, on
steady groups, passed. On the demo a book's followers went from 51% to 42% in two seconds, when a group left the list:
its followers now belonged to other groups, but the older answer did not know that. The panel is now wholly of
one version, a few seconds old, and says which. Alerts still use the mixture, since they must not wait.

**Following a crowd by its id.** The button for a new crowd opened the id of its `formed` event. In the first
screenshot that was #340, with 10 names and "no longer listed", above a list headed by #345 with 55. A young crowd
arrives in pieces, and the id that survives their merging is not always the first. The button now gives the size of
the newest event, and opens the view's largest group. A click in the first second still got a piece, so
if that leaves the list, the group of the crowd's newest event takes its place.

**Where to put related names.** A tab would have hidden them, so they have a panel under the open group. That
first shrank the heat map until its labels could not be read on a screen 720 pixels high. It now has a floor.

## Left as it is

Other views' crowds are found by asking for their events every 2 s, and not on a second pair of streams, which would
double a publisher's connections. So the button can be 2 s behind the event.
