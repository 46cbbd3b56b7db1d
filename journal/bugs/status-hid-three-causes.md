# The operator's commands left out why something waited

**Found by** model testers of the operator's tools.

| It showed | Cause | Now | Test, which fails without the fix |
|---|---|---|---|
| `status` said only `ready` while a restored main log, or a site, held back new lines. | Only the producer was told. | The detail says `new lines wait for site.NAME`, or under which entries they wait. The state stays `ready`, since the log's own lines go on. | `StaleOwners.StatusTellsOfThatWaitInEachLog` |
| With an expired certificate, `status` said to start a gateway that ran, offered `replace --gone` for it, and said "CANNOT take quotes" while quotes flowed. | A failed verification counted as a stopped process. | It names the certificate, and offers no command. Its exit code is unchanged. | `Status.AGatewayWhoseCertificateFailsIsNotTakenForStopped` |
| `gateways replace`, `add` and `list` said "is copying the log" of a newcomer with a full disk, or one that was cut off from a follower. | Only the leader's obstacle was reported. | A follower reports its disk error, or whom it does not hear, and the commands add that. | `SeatReports.OfAFollowerSayWhatKeepsItFromCatchingUp`, which covers the report and not the commands' text |

**Cost.** None known.
