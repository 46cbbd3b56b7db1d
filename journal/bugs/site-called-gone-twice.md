# A second `retire --gone` was undone by the site's old messages

**Found by** a tester (a model), from reading [the first fix](gone-site-comes-back.md).

**How it showed.** A site was called gone, was taken back, was cut off and was called gone again. The main log then took one of its lines.
When the cut healed, the site came back unasked, and both logs took quotes of that line.

**Cause.** Only a link that opens while its site is gone may bring that back. The link kept this right for life.

**Fix.** It loses the right once the site has been taken back.

**Test.** `NorIsItWhenItIsCalledGoneForASecondTime` in `tests/sim/sites/owners_test.cpp`.
