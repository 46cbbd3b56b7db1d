# `late_quotes` and the export count a site's large version differently

**Found by.** A model that ran the fault campaigns on an overloaded machine.

**How it showed.** A site was 10 s behind, and a version had 20,200 quotes. The export spread them over two versions. Results counted all at the first, and one more at the second.

**Cause.** A version with over 16,384 symbols goes up in parts, and the main log may seal between them. A site counts quotes by line and version, and not by symbol.

**Left as it is.** Every step that takes in a late part names the line, which is what is promised, so only the number is off. An exact one needs a count for each symbol and line
on the path of every quote. Holding the seal until the last part would make the other lines' results late for a site that is already behind, and would need a bound that the same load passes.
The manual now states the rule.

**Later.** The 1 at each further step was no quote, and made the sum too large. Such a step now names the line as missing for as long as a window holds it, as after other
prices that differ from their quotes. Counting at the last part was weighed too, but leaves the first parts unnamed if the site is then lost. `late_quotes` is now the number of quotes in the site's versions that were not whole in time.

**Test.** `tests/sim/sites/parts_test.cpp` shows the counts, and that both steps name the line.

**Last.** If only the last part was late, that rule counted 16,484 quotes where 100 were late. The number is known only when the first part is late, and so all are. Any other late part now
names its lines as missing, and adds nothing to `late_quotes`. Counting its prices would be right for one line with a quote a symbol, and would blame timely lines at any other site.
