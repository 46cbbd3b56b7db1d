# Older copies went on without the source while a restore told the gateways

**Found by** `RandomLossyRestores`, at seed 884. It was not run on real processes.

**How it showed.** The restored log lacked what only the source had, and the source was set aside.

**Cause.** The source was told first. To the others it then counted as an empty disk, so they elected a leader in a new era before the command reached them, and with that era won the restored log.

**Fix.** The source is told last, and a gateway that is new to the restored log does not take its refusal for an empty disk. So neither log can go on without it.

**A first try** applied that only to founders. At seed 317, empty gateways that had heard of the log from a peer passed their gates without the source.

**Cost.** A restore that is interrupted before its last gateway does not run until the command is given again.

**Test.** `LossyRestore.OlderFoldersDoNotGoOnWithoutTheSourceWhileASlowCommandTellsThem`.
