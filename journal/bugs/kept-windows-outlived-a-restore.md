# A publisher answered from windows that a restore had lost

**Found by** a model tester, in a run with random faults. 0.6.0 did the same.

**How it showed.** A restore lost only a list view's result, and the view was made again with other names. A group's detail and `/v1/related` went on giving the lost list's.
And a publisher that was paused through a restore joined its kept steps to the new ones, and gave a correlation of 0.70 for -1.

**Cause.** History dropped what it had kept only when the publisher's follower rewound. That heeds only steps and whole-market results, and its links can reach the restored log later than history's own.

**Fix.** History also counts each change of the log's identity or era that its own links hear. A window that was begun before one gets 503.

**Cost.** The kept windows are also read again after a restart of all gateways.

**Test.** `tests/operations/test_restored_details.py`. The paused publisher takes a race, and was checked only with the tester's script.
