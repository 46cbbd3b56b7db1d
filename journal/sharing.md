# What searchers share

## The problem

Independent runs scale because they do not talk. But our ranks depend on each other: a searcher whose
group 1 differs from the published one searches the wrong remainder for group 2. So some sharing might
pay, and more might pay more.

## What we built

`experiments/sharing` runs three farms on the same graphs, with the same judge.

- **Nothing.** A searcher knows only what it found itself.
- **Once a version.** The published groups come down the tree, and searchers start from them.
- **Chatty.** As well as that, all pool their groups five times before the deadline and take the best.
  Its messages are free and instant here, which flatters it. Only the time to merge them is counted.

```sh
build/groups_sharing --profile market --seed 102 --design nothing standard chatty \
  --searchers 8 --work 3 8 --versions 100 --check-every 5 --reference-work 30
```

8 searchers, 100 versions, seed 102, on a shared 32-core AMD EPYC (Zen 5) VM at a load of 70 to 115.
[The performance page](figures/farm.md) explains the columns. These runs came before a large
group's focused turn was lengthened, so the same command now gives a better first group in every row.

| Market, work | Sharing | CPU ms | Best first group | Total share | Ranks matched | Likeness, 2-10 |
|---|---|---|---|---|---|---|
| `desk`, 10 | nothing | 14.0 | 100% | 100.0% | 100% | 0.913 |
| | once | 14.3 | 100% | 100.0% | 100% | 0.920 |
| | chatty | 16.4 | 100% | 100.0% | 100% | 0.912 |
| `market`, 8 | nothing | 14.6 | 93% | 100.0% | 94.5% | 0.910 |
| | once | 14.9 | 96% | 100.0% | 96.0% | 0.917 |
| | chatty | 22.4 | 96% | 100.0% | 96.5% | 0.912 |
| `market`, 3 | nothing | 6.6 | 94% | 99.6% | 62.5% | 0.918 |
| | once | 6.6 | 97% | 99.1% | 57.5% | 0.931 |
| | chatty | 13.9 | 95% | 99.7% | 75.5% | 0.924 |

On `hard` with no group large enough to bury (`--planted 14 --work 10`), where all ten are chance cliques:

| Sharing | Ten together | New ids a version | Likeness, 2-10 |
|---|---|---|---|
| nothing | 226.6 | 0.51 | 0.920 |
| once | 223.1 | 0.28 | 0.945 |
| chatty | 221.9 | 0.51 | 0.924 |

## The choice

**Once a version**, narrowly. We expected it to find larger groups, and it does not: the judge's merge
already gets nearly all that sharing could. What it gives is a steadier screen at real budgets, and a
searcher that starts warm after a restart. It costs one small message down each link.

Sharing nothing found 1.6% more on `hard` and 0.5% more on a starved `market`. Our reading is that
eight searchers then keep eight different lists, so the judge has more to choose from. If groups were for
machines and not for people to watch, we would share nothing.

Chatty sharing lost outright. For the CPU that it took at work 3, sharing once did work 8 and matched 96%
of ranks against 75.5%. On `hard` it was the worst of the three. And five more round trips through the
tree do not fit in a 15 ms budget.
