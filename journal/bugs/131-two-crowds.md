# With two crowds, the button announced one and opened the other

**Found by.** A model that tested the screen.

**How it showed.** The second crowd's notice also replaced the first's before its time.

**Cause.** There was one button, which opened the view's largest group.

**Fix.** Each crowd has a button. It opens the group that holds the event's sample, or else its id, or else the crowd as
it was.

**Test.** `tests/browser/test_true_states.py`.
