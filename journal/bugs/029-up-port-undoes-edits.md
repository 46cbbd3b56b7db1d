# `up --port` undid edits of the nodes

**Found by** a model that tested the operator's commands.

**Cause.** A file counted as unedited if it was formatted as `up` formats it.

**Fix.** Its nodes must also be those that `up` would lay out for its present port and searchers.

**Test.** `test_another_port_does_not_undo_an_edit`.
