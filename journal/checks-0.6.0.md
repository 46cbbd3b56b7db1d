# Checking release 0.6.0 from outside

A tester who had written none of the new rules tried them on real processes, on one machine. **That tester was a model.** The machine's
load was about 100 on 32 cores throughout, so no time here is a measurement. Each case ran once unless a count is given. The program was
the one from before the search was moved ahead of the close; only the split's fix and the C++ client's script ran on the later one.

## A split that counted twice

Two lines carried one symbol's daily bars, one the even days and one the odd, both with `--jumps rescale`. Each found the 2:1 split at its own
first bar after it, so the log had two splits with a price between them. Both feeds exited with 0, and the pair's correlation was -0.27, where
the same bars as one file give 0.94. Any symbol that a second, thinner venue also quotes could meet this.

| Option | Outcome |
|---|---|
| The leader drops a guess that lies near another | The later guess may arrive first, and the two may go to different logs. |
| A guess carries the time of its last earlier price | Exact, but it changes the stored form, and a person's announcement has no such time. |
| The same ratio within some days is always one split | It would hide a true second jump. |
| Any split counts only if it makes the return smaller | A 21:20 split on a day of +4% would be lost. |
| **Only a second one the same way, within 30 days, has to make the return smaller** | Chosen. It is decided where the return is made, so files, sites and replays agree. |

That left a line that is silent for over 30 days across a split. So the same ratio of two or more is now held to the prices at any distance: only a true move of 41% could hide one.

## The authors' doubts

| Doubt | Found |
|---|---|
| 0.5.0's count of losses is no longer read | **True for a line that it had moved.** The log that the line had left was restored, and no `feed` ran before the upgrade: rows 5 to 9 were gone, and `feed` said "15 that were stored before", with exit 0. If 0.5.0's `feed` had run in between, the loss is in the bookmark and is still reported. False for a single gateway's damage, with or without such a run: the cursor is void, and `feed` asks. |
| A split that only the later of two logs finds is dropped in silence | Dropped, and nothing names the split, but `feed` failed, since its quotes from that time were late too. In one log it is refused by name. The wrong return came from the first line, which had announced nothing. |
| A followed pipe ignores the floor | True: 20 quotes for 10 rows, with a warning and exit 0. `--after stored` works, and so does a pipe that is not followed. |
| A line that a `*` site opened behind its last cut | True: 10 quotes for 5 rows, with no warning, and both logs then went on taking the line. It needs a cut, a `retire`, and a producer whose file sends it to another log. |
| A move that is unfinished at the upgrade | Nothing is stored twice. If only the file was edited, the line stays in its old log. If that had given it up and the new one had not opened it, every log refuses it, and so does `retire`: it needs a new name. |
| A sparse delayed feed after its backlog | True, and 0.5.0 named it throughout. With bars every 8 s, 30 s late, five results did not name it at all, and four more only in `late_quotes`. With the default `max_gap` those were all in `silent_lines`. |
| Fifty queries for an old hour's events | **Not checked.** The script could not store its hour of history within its 500 s on this machine, nor a copy with 400 instruments in 420 s: the log kept losing its leader. |

The four that are true have been [fixed](last-known-issues.md).

## Where features meet

| Case | Found |
|---|---|
| A loaded 0.5.0 cluster with a site is upgraded by the changelog, after a stop or a kill, and then loses its leaders | 0.5.0's twins, pipes and Python client ran through, and a followed file passed from its `feed` to the new one. Each line's 2,500 or so rows were stored once, old windows kept their digests, and its `watch` stayed in order. One line could be counted only after the stop, as its symbol was at first one of the generator's. |
| 0.5.0's commands on the upgraded cluster | `status`, `settings`, `export` and `retire` work. `replay --cluster` and `gateways list` say to upgrade. The changelog now says so. |
| The main log or a site is restored, with one gateway or three, under files, twins, idle followers and a split | The restored log's idle `feed` stopped with the reason, and the other ran on. The next runs left all four lines whole with no repeat, and the export still had the split. |
| 0.5.0's single gateway is upgraded and grown at once, and its first disk is then wiped | Nothing was lost, and `feed` resumed. A twin of 0.5.0 stopped at the new identity, with its unacknowledged quotes unsent. The changelog now says so. |
| `gateways found` is killed at a random moment, with none, one or all of the gateways, and given again: 12 foundings, 12 restores and 24 with `--restore` | No acknowledged quote was lost, and the log ran each time. A `--restore` that is cut short can leave one gateway as `other log`. The same command then refuses, until that folder is emptied. |

## The scripts of earlier bugs

Of 180, 161 passed as they were.

| Scripts | Cause | Then |
|---|---|---|
| `idle_twin_hides_a_restore`, `producer_never_notices_restore`, `twin_never_notices_restore`, `producer_keeps_newer_gateways_after_restore`, `export_joins_two_logs`, `backup_with_checkpoint_beyond_log`, `older_copy_from_before_restore_ruins_log`, `seed_from_backup_of_abandoned_log` | A restore needs `gateways found` | Pass with it. `export_joins_two_logs` once lost its leader while setting up. |
| `wiped_single`, `one_bad_byte_stops_restored_cluster`, `ready_without_history`, `replace_takes_the_only_history` | So does growth | Pass with it |
| `missing_segment_deletes_open_segment` | A single gateway halts at a loss | Passes with it, and has all of its open segment |
| `moved_line_splits_the_gateways_state` | A line no longer moves | It is refused, so the case cannot arise. |
| `kafka_null_ask_becomes_bid`, `cpp_finish_loses_every_version` | They look for the checkout beside the program | Pass when told where it is |
| `gen_new_start_makes_false_return` | Its set-up failed once, for a reason that was not kept | Passed twice |
| `half_refused_batch_moves_the_lead` | The load, as far as could be told | **Never passed here.** The lead changed 1, 1, 2 and 7 times, and 7 and 9 times with 0.5.0 beside the last two. It needs a quiet machine. |
| `signed_out_cookie_still_works` | A known issue | |

## The same scripts, with list views, users and zones

A second tester, **also a model**, ran them at `3df4df70`, under a load of 40 to 310. In the end 178 of the 180 passed, and the cookie's is one of them.

| Scripts | First run | Then |
|---|---|---|
| The 13 above that need `gateways found` | Ten passed with that command after every start. In `wiped_single` that founded a wiped gateway anew, as the manual warns, and the script saw a loss. | The other three pass with it at the growth alone. `ready_without_history` timed out once in its set-up. |
| `one_slow_name_blocks_all_names` | `status` now fails without a publisher | Passes with `--expect quotes` |
| `arrow_index_crashes_frames`, `nginx_default_host_hangs_the_page` | No pyarrow or nginx | Pass with `ARROW_PYTHON`, and nginx on the path |
| `restarted_judge_never_gets_graphs`, `restarted_publisher_never_catches_up`, `dead_line_holds_all_windows_under_push_back` | Their set-up failed at a load of about 300 | Passed at a lower one |
| `moved_line_splits_the_gateways_state` | Refused, as before | |
| `distant_follower_never_passes_results_on` | Its set-up failed | It needs `--expect quotes` too. With that, its set-up failed four more times under load, and it passed at a lower one. |
| `half_refused_batch_moves_the_lead` | The lead changed 5 times | Then 2 times, and 3 in a run that began at a load of 16, which was rising. **It has still never passed.** Only a quiet machine can show whether the load is the cause. |

## List views, users, zones, books and Kafka

That tester fed prices that it knew, and worked out edges, digests, cliques, moves and exposures from the manual alone, with numpy and igraph.
The faults ran on five hosts in three zones, each in a network namespace, with 120 instruments and no added delay.

| Case | Outcome |
|---|---|
| Four runs of 14 faults, while private views change: zones killed, paused, cut both ways and one way, back on old and empty disks, a restart beside a lost zone | 6,850 results were right, and the same on every stream and in history. No confirmed change was lost, and nothing leaked. Two runs were starved: 1,627 further results differed, and named the line. In those, 144 reached the tester's bare client after 2.3 s with no mark, so **timeliness was shown by the other two runs only**. |
| Two runs of 56 rules and some 400 trades through 12 faults, with a webhook that fails or hangs | No alert was lost, false, or sent under two ids. Every gap was told. |
| A list of all the US minute bars' names | The known edges and largest cliques at two versions, proven |
| Two regions, a split, changed settings and restarted judges | Live results, replays and details agree. |
| 4,096 views, or 16 MiB of lists, then a restart with an empty disk; thinning and deletion; a restore beneath open streams | As documented |
| A second trouble while a zone is away | No quote was lost. If both machines of another zone restart together, the log waits for the absent ones, and `status` says so. |
| Five Kafka partitions through kills, a lost broker and a restore, alone and as twins | Each of 29,000 quotes was stored once, and `watch --position` missed no result. |

| Found | Now |
|---|---|
| A revoked user's rules went on reading others' books | Fixed |
| A `PATCH` under another alias counted a position twice | Fixed |
| A share opened a dropped view's history, and a book's earlier revisions | Fixed |
| `tokens revoke --user user:NAME` revoked nothing, and reported success | Fixed |
| A fed file gave list views 25 of its 1,950 versions, and `feed` exited with 0 | Fixed |
| A rule on moves in a short window could never fire, and nobody was told | Fixed |
| Five-minute bars were refused at a step of a minute, and emerging lists by default | Fixed |
| With a named token, `status` called a sound cluster down, and a missing right read as "no answer" | Fixed |
| A cut-off publisher says `starting` for a list's history. A revoked token's `export` says "no quorum" while one gateway is cut off. | Open |

Each fix was seen to hold. The last run of each kind of faults had books, standby judges and substitutes in one program.
Not tried: `machines`, `upgrade`, the clients of books, single sign-on, the screen, Alertmanager, a real broker, sites beside any of these, and the firm's load.
