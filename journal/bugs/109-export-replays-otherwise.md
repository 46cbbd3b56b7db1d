# An export does not replay as its log does

**Found by** a model tester of replay.

**How it showed.** `@ES` came back as `'@ES`, and a market that trades from Sunday to Thursday came a day late.

**Cause.** The reader treated the product's own files as a vendor's, and guessed.

**Fix.** It knows them by their headings and their nanoseconds. It takes the apostrophe off, keeps spaces inside quotes, dates nothing anew and carries no side forward. An export is not checked as bars. The writer also guards a symbol that only looks guarded, so that the two can be told apart.

**Test.** `test_an_export_read_again_gives_the_digests_of_its_log`, over odd symbols, calendars, steps, jumps and lone sides.

**Left.** A late quote counts at its own time in a file, as the manual defines.
