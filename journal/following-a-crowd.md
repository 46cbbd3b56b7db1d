# Keeping things where the user looks for them

## A crowd that merges

A new crowd is listed in several pieces for its first seconds. **New crowd** opens the largest, and
that piece may then dwindle while another takes its members. The panel moved only once its id had
left the list, and only to the id of the newest event. Trials of release 0.3.0 lost the crowd in about one click of five.

Seven minutes of the live demo did not show the fault once in 110 simulated clicks, with a measure that looked
only at the tenth version after the click. So the rules were compared on `replay --emerging` of the
`desk` profile: seeds 1 to 4, 1,500 s each at 20,000 quotes a second. There is a click at each of the 1,612 versions
at which the button opens the live view. It is lost if, for 3 versions running within the next 20, the largest group has 20
members or more and the panel shows under half as many. [The script](../experiments/crowd_rules/compare.py) has all five rules.

| The panel goes to | Lost | Moves for each click |
|---|--:|--:|
| The newest event's id, once its own is unlisted | 183 | 0.08 |
| **The group with most of its last members, if that is a quarter of them** | 1 | 0.68 |
| The group with most of all the members that it has ever had | 2 | 0.95 |
| Any group half as large again that has two of those | 0 | 0.76 |
| The largest group, if half as large again | 0 | 0.76 |

The measure favours the last two, since it takes the largest group for the crowd. They would jump to
another crowd that forms at the same time, which the measure cannot see. The second moves least of
those that work.

A browser test with a market that really merges was written and dropped: which piece is largest at the
click was a tie, and the view let the planted crowds fade before they met. The test now renumbers the
groups on their way into the page.

## Rows under the pointer

Freezing With and against while it is pointed at is simplest, but a pointer that is left there would
show old correlations for ever. So the figures go on and only the order is held. The rule of the group
list, that newcomers fill vacancies, was not enough either: it puts another name under the pointer. The
row that is pointed at stays even after it has left the list, with a dash for its figure. Members
follow the same rule. Events only arrive at the top, so there the new ones wait, and are counted.

## Labels

At 1280 x 800 the heat map is 180 px high, and 30 labels were 5.8 px each. Labelling alternate rows on both sides would
keep them all, but takes a quarter of the map's width and fails again at 80 members. Labels now have a fixed
10.4 px, and every n-th row has one, counted from the searched member. Book names wrap, since an
ellipsis would hide the end, where `Market Neutral 1` and `2` differ.

The chart's sample had left out a searched member, so that no request would show what the user holds.
But a searched symbol is already sent, for its related names. It is named only if the group is larger
than the sample, so that other screens still share one answer.

## Alerts

Five were shown, the newest first, and the rest were hidden with no sign. All are now listed, by size
of breach. The first list was wide, and a screenshot showed it covering the very exposure that it warned
of, so it keeps to the width of the events.

After a reload the first result comes before its followers, and the alert was raised without them and
never again. Waiting for them would let a slow publisher hold back an alert. So it is raised at once, says
that they are not counted, and is completed in place.
