# The broker's load on 15 machines

Session 3. The developer was a model.

**The question.** Do 100,000 instruments in three views, 4,000 list views, 20,000 screens and 20,000 books fit 15 machines of 8 cores, and what gives out first?
One machine of 32 cores cannot answer it: the correlators alone need more than it has to spare, and the last run's limit was the bytes between machines.
