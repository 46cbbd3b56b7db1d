# The catalog burst the checkpoint

**Found by** a model that reviewed the design of 0.8.0, and then showed it on the program.

**How it showed.** 77,000 rules fired at once. The gateway aborted, and again at its next start.

**Cause.** Rules' states, like 26 other kinds of key, had no budget. The ledger did not count the catalog before it made a checkpoint, whose bound is asserted.

**Fix.** Every kind has a budget, the build checks their sum, and the ledger counts the catalog. See [the catalog's door](../the-catalogs-door.md).

**Tests.** `Catalog.EveryKindHasABudget...`, `Budget.ACatalogThatFormat7LetGrowTooLarge...` and `LargeCopies`.

**Cost.** A checkpoint may have 1,440 MiB, where it had 960. The new budgets hold from format 8.
