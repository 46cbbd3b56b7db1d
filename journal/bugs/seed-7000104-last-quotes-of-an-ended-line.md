# A result lacks the last quotes of a site's line that has ended, and does not name it

**Found by** the simulator, in seed 7000104 of `AsOneLog.ARoughDayGivesThoseOfItsFileOrNamesTheLines`.

**How it showed.** `east-2` ended 0.04 s before a close, and its site was cut off 0.14 s after it. The main log sealed that version without
any of the site's prices. It named `east`, which ran on, and neither `east-2` nor `site.east`. No quote was lost.

**Cause.** A site says at once that a line has ended, and passes up its last prices only with the next seal. `seal_site` named a late
site's running lines, and the site itself only if it had none.

**Fix.** The site says which version the newest quote of an ended line counts for (`SiteLine.last_version`, within format 4). While the
main log lacks that version of the site, a step that is sealed without the site names `site.NAME`.

**Rejected.** Naming the site whenever any of its lines has ended would do so all day, for each market that has closed. Calling a line
ended only after its last seal would also delay its move to another log.

**Test.** `AsOneLogAtAnEnd` in `tests/sim/sites/as_one_log_test.cpp` fails without the fix.
