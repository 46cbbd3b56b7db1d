# A change could commit without its audit line

**Found by** a model, from reading. A change that was not confirmed in time, but committed later, had no line, and a crash lost it too.

**Cause.** The line followed its change, since the log does not say whether a change's conditions held.

**Fix.** The leader knows the verdict as it logs the change. So the line is inside the change, and the leader removes it from one that will not be made.

**Test.** `Users.TheTrailHasALineForEachChangeThatIsMadeAndForNoOther`.

**Cost.** None: a change of a view now takes one commit and not two. The leader checks a change's conditions twice.
