# A void cursor could not be set once its line had lost its place

**Found by** a tester (a model), with `void_cursor_of_a_line_without_a_place_cannot_be_set`.

**How it showed.** After 64 other lines and a restore with lost entries, a producer was told to give `retire --cursor`, which said that there was no such line.

**Cause.** The producer's refusal went by the line's floor, which outlasts its place. `retire` went by the place alone.

**Fix.** Both go by the floor when its cursor is void.

**Test.** `test_a_void_cursor_can_be_set_though_its_line_has_lost_its_place` in `tests/operations/test_lost_entries.py`.
