# Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test. Testers and
reviewers are models. Those that are still open are in the README's known issues, and have tests in `tests/bugs`.
