# Does a judge's memory stop growing?

Session 3. An operator's run saw a judge go from 113 to 133 MB in 28 minutes, with 800 short-lived views. **What it holds stops growing. What the allocators keep from the system was still rising slowly when my runs ended.**

`bench/end_to_end/churn.py` makes and drops views beside 50 that stay, at 4,000 instruments. To see the bytes in use, I linked the program without mimalloc, and preloaded a thread that wrote down the least `mallinfo2` of each 15 s.

| Run | Measure | MB |
|---|---|---|
| 25,500 views in under 4 minutes | Resident | 279 at 1,500 views, 325 at 9,000, 300 at 10,500, and 336 to 348 from 19,500 on |
| 20,000 views in 3 minutes | In use | 109 at first, and 146 at the end |
| 12,000 views in 6.5 minutes | In use | 114 at first, 143 after 2.5 minutes, and 144 at the end |
| The same run | Resident, without mimalloc | 240, and 289 at the end |
| A file of 6,700 versions, with 400 instruments and 20 lists | In use | 25.4 to 26.3 throughout |

The bytes in use reached the same level with 20,000 views as with 5,000, and do not grow with versions. So nothing is kept for each view or version, to within about 1 KB and 0.2 KB.
I did not trace the first 30 MB. Threads keep scratch space for the largest list that they have met, which would fit.
The resident size is about twice that in use, and sometimes falls. The remembered days are new since that operator's run, and grow for six days to their own bound.

Two of the runs ended early, when other work on the machine made the judges late and a new view was refused.

## The lists' time

It is unchanged: 105 ms after the close for 250 views, and 386 MB, or about half and 0.7 of `3830b589`. The profile is flat. Proofs are a fifth of it, and no other function has over 5%.
At `broker` that is 1.7 s over 56 cores, so the whole market came first. [The next steps](rolling-lists.md#next) are as they were.
