# One member's split sets its group's move

**Found by** a model that audited release 0.4.0.

**How it showed.** XOM halved over a night took the energy group's move from +85 bp to -748.

**Cause.** The move was the members' mean.

**Fix.** It is their median. [Moves](../moves.md#one-member-set-the-groups-move) has the options.

**Test.** `Move.OfAGroupIsNotSetByOneSplitOrCollapse`, and `test_one_split_or_collapse_in_a_live_feed_does_not_set_the_move`.
