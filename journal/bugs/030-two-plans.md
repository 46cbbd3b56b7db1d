# Two `plan`s at once mixed their credentials

**Found by** a model that tested the operator's commands.

**Cause.** Each looked for the files and then wrote them, with no lock.

**Fix.** The folder is locked from the look to the last write, where the file system can lock one.

**Test.** `test_of_two_plans_at_once_one_writes_everything`.
