# Dating shares

A share must count from the version that was sealed as it was logged. The publisher that draws the change up cannot know that version.
Release 0.8.0 guessed it, and [readers saw too much](bugs/book-shown-from-before-its-share.md).

| Option | Outcome |
|---|---|
| The leader writes the date | It would have to parse books and views, and a leader of 0.8.0 would not do it. |
| A date later than the former entry's means "this entry" | A fold's entry is dated by its last trade, so the date would move on at every fold. |
| A placeholder, which takes the entry's own `sealed` as it is read | Chosen. The next entry stores the date. |

A book's placeholder is the largest number, which 0.8.0 would take for "never", so it waits for format 8. A view's is 0.

## Shares that are stored already

A book leads back to its earlier entries, so the true date can be found. The stored one is only a lower bound, so the search goes back from the present entry.
Rules on gains ask the same function.

A view has no such chain. Its old dates cannot be told from exact ones by their values, so a list of exact dates has one more element than there are shares.
0.8.0 cuts that off as it reads, and it moves with the dates when a restore holds them. A list without it gets the latest dates that it can have.
That takes some history from readers who had a right to it. Any earlier date could show what was never shared.
