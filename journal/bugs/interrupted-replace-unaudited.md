# An interrupted `gateways replace` completed with no line in the audit trail

**Found by** a tester (a model).

**How it showed.** The command gave up, the new gateway took its reserved seat by itself, and `audit` was empty.

**Cause.** The command wrote its line only at its end.

**Fix.** `replace` and `add` first write that they were asked. With `--gone` and no leader, that is done as soon as one leads.

**Left.** A `--gone` that ends before anyone leads has no line. Gateways could write it themselves, but the command repeats its request every 25 ms on a new link, and they would hold each for 2 s. That was not built.

**A lead beside it.** `add` after an interrupted `replace` put the old address back into the file without a word. That address is the log's, and an older file must be corrected in just that way. It now says so.

**Cost.** A finished change has two lines. At a site that cannot reach the main log, the command first waits for that in vain.

**Test.** `test_an_interrupted_change_is_audited_and_not_undone_in_silence`.
