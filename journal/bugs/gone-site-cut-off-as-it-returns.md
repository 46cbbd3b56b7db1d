# A gone site that was cut off as it returned took new lines

**Found by** a tester (a model), in the simulator.

**How it showed.** A site that had been called gone heard the main log, and was cut off again before its first pulse arrived. Both logs then stored one line.

**Cause.** Having found no shared line, the site's leader took itself for accepted. The main log frees its names until a pulse has come.

**Fix.** A site that has logged that it is gone serves no producer until it has logged the opposite. That news carries the names that other logs have taken meanwhile.

**Cost.** Such a site's running lines wait too, for as long as the second cut lasts.

**Test.** `AGoneSiteThatIsCutOffAsItReturnsTakesNoNewLine`.
