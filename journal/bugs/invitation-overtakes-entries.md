# A hand-over fails while entries are passed on

Session 4. **Found by** a model, in the logs of 15 machines whose leader was stopped for a quarter of the time.

**How it showed.** The leader's first hand-over came to nothing, and it took no quotes for 290 ms. A second worked, a second later. Three versions reached all screens 195, 571 and 309 ms after their closes.

**Cause.** A slow leader's entries queue, so followers pass them on. The invitation goes the direct way, and can overtake them. The successor then had not the whole log, and dropped it.
The simulator shows this. That it is what happened on the machines is likely, but their logs cannot prove it.

**Fix.** An invitation waits until the entry that it names is stored.

**Test.** `PassingOn.AHandOverWorksThoughItsInvitationOvertakesWhatIsPassedOn` failed on all four seeds without it.
