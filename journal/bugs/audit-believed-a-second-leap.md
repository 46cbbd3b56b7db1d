# The simulator's audit said that a line was wrongly called overdue

Session 4. `RoughWorld.BreaksNoPromise/21` failed at commit `2f4ec130`, and has passed since by the chance of other timing.

**What happened.** The line had no quote from 18.17 s to 25.02. Versions 19 to 22 were sealed while the gateway still held the quotes from 25.02 on for a leap, and called the line overdue. That is true, and is the rule.

**Cause.** The audit still doubted an earlier gap of 0.3 s. It took the quote at 25.02 for the witness of that one, and so believed it at once, though it was a leap of its own.

**Fix.** In the audit, a quote that comes over 1.5 s after all others bears out what came before it, and becomes the leap. With that the seed passes at the old commit. The product is unchanged.
