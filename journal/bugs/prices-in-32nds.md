# Prices in 32nds were read as thousands

**Found by** a model that tested the clients. `110'315` became 110315, so one tick across a whole point was a move of 0.6%.

**Cause.** An apostrophe before three digits was always a mark of thousands, as in `1'234.50`.

**Fix.** A price that may be in 32nds is an error, unless `--decimal` is given or one of the first prices has an apostrophe that can only mark thousands.

**Tests.** `PricesThatMayBeIn32ndsNeedAChoice`, in `tests/unit/files/late_columns_test.cpp`.
