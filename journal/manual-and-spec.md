# A manual and a specification

## The problem

Before release 0.6.0 the manual had 54,000 words, and its pages of figures 17,000 more. A model's review found it exact, and unreadable for a newcomer. No page led through
a first day, and the page of concepts never said what a feed line is. Each bug fix had added a clause, so that a rule for traders stood beside one that only a checker needs.

## Options

| Option | Why not, or why |
|---|---|
| Delete the fine rules | `tests/reference`, `tests/faults` and `tests/outside` are written from them, and programs that follow 0.5.0's manual depend on some. |
| Move them to the journal, as [an earlier attempt](manual.md) did | The journal tells of its own time, so nobody would keep them true. |
| A folder for each reader in `docs/` | Comments in protos name the pages, and a change to those rebuilds everything. The README's table gives the same paths. |
| A manual written anew, and `spec/` beside it | Chosen. |

The test for a sentence was whether a user would act differently for knowing it. If so, it is in `docs/`, after an example. If not, and a program could observe it, it is in `spec/`.
Flags that `--help` explains are not repeated. The tables of measurements moved whole to [figures](figures), and the manual keeps one page.

## What it did not do

The manual is under half as long, but the total fell much less: about 24,000 words went to `spec/`, most of them as they were. Its pages on sealing and on files still list
exceptions, because the behaviour has them. Only simpler rules would shorten those.
