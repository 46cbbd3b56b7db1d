# Two Unicode forms of a symbol get no note

**Found by** a model that tried the list of suspects.

**How it showed.** NESTLÉ with one character for É, and with two, became two instruments without the note that `abc` and `ABC` get.

**Cause.** The note compared only case.

**Fix.** It also pairs a letter and its accents, a Korean syllable in parts or a voiced kana with any one character beyond ASCII. That needs no tables of Unicode. Symbols stay apart, as they are text.

**Test.** `test_two_unicode_forms_of_a_symbol_are_noted`.
