# The checker blamed a result for naming the lines of a site that stood still

**Found by** a model that looked for the cause of CI's "names probe, which had passed it or ended". The other two causes are [bugs 230 and 231](230-231-a-site-holds-a-version.md).

**On purpose.** The probe shares a site with a line that lags 600 ms. All the site's gateways are stopped for 2 s, from 0.3 s after a close. Three tries of three gave that message.
The version was sealed 1.26 s after its close, and named both lines.

**Who was wrong.** The checker. The site had the probe's quotes and the main log could not get them, so the result rightly named the line, as `docs/sites.md` says.
The checker excused that only for a cut that the campaign had noted.

**Fix.** It is also excused if the line's own record shows that its site gave it no answer for the last 130 ms before the seal. In bugs 230 and 231 the site went on answering, so they still fail.

**Wrong guess.** A first rule also wanted `site.NAME` among the missing lines. The first version of such a stall does not name it, since the site had given its word.

**Test.** `test_a_site_stands_still_only_if_its_line_got_no_answer` in `tests/faults/test_checker_on_sites.py`.
