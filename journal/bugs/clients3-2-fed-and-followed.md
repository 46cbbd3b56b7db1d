# A file that was both fed and followed was stored twice

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** If its first row was not its earliest, 400 quotes became 800, in either order.

**Cause.** A bookmark is found by the first quote as it is sent, which is the earliest in one mode and the first written in the other.

**Fix.** A bookmark of the other mode is looked for among all quotes of the first block, and checked by the digest that ignores order.

**Test.** `test_a_file_that_starts_out_of_order_is_known_in_both_modes`.
