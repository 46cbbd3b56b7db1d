# Measurements in full

Each page gives its figures with the command and the hardware, the worse runs, and the misses. They were taken from release 0.2.0 to 0.6.0, and
"now" means the time of the run. [The manual](../../docs/performance.md) has the current figures.

| Page | Measures |
|---|---|
| [End to end](end-to-end.md) | A window's close to the screens, at every tier |
| [Failures](failures.md) | Each single fault, struck at the close; what hiding them costs |
| [Against earlier versions](baseline.md) | The current version beside earlier ones, on the same quotes |
| [The farm](farm.md) | The quality of the groups, buried groups, and continuation |
| [Distributing the graph](distribution.md) | Traffic, overhead, and the cost of applying flips |
| [Search](search.md) | One searcher against MECQ, NuMVC and SBTS; independent runs |
| [Correlation and replay](correlation.md) | A step against numpy; replay against numpy and igraph |
| [Instruments](instruments.md) | What a seal and a quote cost, a year of listings and delistings, and a burst of junk symbols |
| [Views](views.md) | How soon an emerging view shows a crowd; how many groups of a robust view last |
| [List views](lists.md) | A thousand views against the floor, and against numpy with igraph |
| [Books and alerts](books.md) | What a thousand books and their rules cost the main job; an alert's delay, also in a crash |
| [Files](files.md) | Reading against pandas; the generator |
| [HTTP](api.md), [Commands and clients](interfaces.md) | Each interface, on small and large inputs |
| [The log](log.md) | The rate that one log takes, and its threads; commits, restarts and refills |
| [Sites](sites.md) | The rate of one, two and four sites; distance, faults, and what sites cost |

## Data

Figures are from [the generator](../../docs/generator.md), unless they name one of these public data sets. None is part of the
project. Tests on recorded markets run only if `COMOVE_DATA` names a folder that holds the first two.

| Name | Holds | Source on GitHub |
|---|---|---|
| `us_1min_2022` | Minute closes of 2,761 US stocks and funds, from 8 to 14 February 2022. `close_wide.csv.gz` joins them into one table, with a column for each symbol. | `benjaminpo/assets-historical-price-dataset`, which states no licence |
| `nse_ticks_2021` | The trades of 50 Indian stocks on 11 June 2021, with a file for each symbol, in `nifty50_2021-06-11.tar.gz` | `ShabbirHasan1/NSE-Data`, under GPL-3.0 |
| DIMACS and BHOSLIB graphs | Benchmark instances for the largest clique | `dynaroars/npbench` |
