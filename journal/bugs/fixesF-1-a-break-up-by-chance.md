# A group off the list broke up by chance

**Found by** a model that tested the fixes. It came from the second fix of [068](068-unlisted-break-up.md).

**How it showed.** A group of 8 with a true correlation of 0.6 throughout raised `broke_up` half an hour after larger ones had pushed it off the list.

**Cause.** Such a group is watched without end, and the test for a fall, the loss of a third in 60 steps, was made for a few looks. For this group a third is under four standard errors.

**Fix.** A fall must also be six standard errors of Fisher's intraclass z, from the lower of the listed correlation and that of the steps before. Undoing 068 would have lost the true events again. A fixed share, such as a half, is too little for a loose group and too much for a tight one.

The first attempt asked this only from 60 results off the list. That ended the find, but loose groups that come and go still broke up by chance: 65 times in 20 replays of 3,000 steps with four groups of 0.6. Asking it of groups that were seen intact left 25, and at every look but the first, 5. Asked always, it leaves none. Release 0.4.0 raised 6.

**Test.** `test_loose_groups_that_come_and_go_do_not_break_up_by_chance` and `test_loose_groups_off_the_list_break_up_when_they_dissolve_and_not_by_chance`. With the first attempt, in 25 replays of 4,000 steps, with windows of 30 to 300 and four groups of 0.6 to 0.7, the events before the true fall went from 33 to 1. That one came before any group was pushed off. More of the true falls were announced, as no false event had used up their groups.

**Cost.** A loose group's break-up comes about 10 steps later, and a partial fall, as from 0.65 to 0.3, is missed about one time in four. A window under 60 steps needs a deeper fall.
