# After a restore, repeated commands were refused

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| An owner repeated an unsharing that the restore had lost, and was told that there is no such share. `reinstate --all` then gave it back. | A view shows none of its held shares. | Before they refuse for a view without shares, `views change` and Python's `change()` send it as it is, which drops any held ones. If that has changed it, they go on. |
| `tokens reinstate ann bob` left bob held once ann was done. | Any name that was not held failed the command. | A token or share that works is passed over, with a word. |

**What is left.** `tokens revoke --user` of 0.6.0 does not see held tokens. The changelog says so.

**Cost.** A misspelt `--unshare` drops a view's held shares, as any change does.

**Test.** `tests/operations/test_held_access.py`. Python's part was not run on a restored cluster.
