"""Signed files that 0.8.0 reads rightly are refused, so a nightly `books load` stops at the upgrade.

Promise: K (files that worked go on working); a refusal is for a file that could be misread.
Trigger: a column such as "P&L % of NAV", "Active Weight" or "Short Interest"; a footer with "p.m.", "M. Smith" or "$500,000"; "Currency Rate" 1.000; a short only in RELIANCE.
Cause: fba36c4a, cli/positions_file.cpp. is_weight() matches gains and differences; stripping "%" makes short interest a short; names_unit() takes a lone m, k or 000 in
prose, and in any cell under a heading with "currency"; looks_like_ticker() allows five letters.
With the argument "control" the files lack those parts.
"""
from firm_rig import *

PLAIN = "Ticker,Market Value\nAAPL,1250\nMSFT,-510\n"
beside = "Ticker,Market Value,{}\nAAPL,1250,{}\nMSFT,-510,{}\n".format
files = {"P&L % of NAV": beside("P&L % of NAV", "-0.12%", "0.05%"), "Active Weight": beside("Active Weight", "-1.2%", "-2.0%"),
         "Short Interest": beside("Short Interest", "0.7%", "0.5%"), "Currency Rate": beside("Currency Rate", "1.000", "1.000"),
         "p.m.": PLAIN + "Generated 10 Jan 2027 4:05 p.m. ET\n", "SIPC": PLAIN + '"Securities are protected by SIPC up to $500,000."\n',
         "RELIANCE": "Ticker,Market Value,Sector\nTCS,1250,IT\nRELIANCE,-510,Energy\n"}
refused = []
for name, text in files.items():
    (path := folder() / "x.csv").write_text(PLAIN if CONTROL else text)
    refused += [name] * bool(comove("books", "read", path, check=False).returncode)
verdict(bool(refused), f"refused: {refused}")
