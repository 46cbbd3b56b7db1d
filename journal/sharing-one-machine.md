# Eight developers and CI on 32 cores

Session 2. All developers and testers were models.

**The problem.** A change of a `.proto` file or a basic header rebuilds about 50 core-minutes of code, and CI with nothing compiled takes about 600. The machine supplies 32 a minute.

| Tried | What happened |
|---|---|
| CI at a higher priority, while seven developers compiled | Their first builds took 25 minutes, and CI's compiling 44. It then failed on one test whose relays had drawn neighbouring ports. The first feature was pushed at minute 49. |
| Lower optimisation for development | `-O1 -g0` saved 20 to 35% on two files, and `-Og` and a larger heap for GCC less or nothing. That would not repay a cold cache. |
| Pushing without touching one's own tree, and one shared merge that is compiled once | Everyone then built from the cache. The merged tree failed 13 C++ tests and 5 Python tests, among them a wrong `/v1/related` for list views. |
| The fault campaigns and simulations beforehand, beside the compilers | All 197 fault tests passed at a load of over 100. The simulations found a false `not kept`: a publisher gave up on a list's past after 2 s, where the specification says 5. |
| CI alone on the machine | Compiling took 15 minutes, the other tests 9. |

**So:** agree on all messages first, and run no CI from cold beside developers.

**A trap.** ccache is told to ignore headers' times, which precompiled headers need. A header that is edited while a build runs can then leave a wrong object in the cache. `CCACHE_RECACHE=1` mends it.

**The 404 that kept the last session's work from landing.** A request took its caller's doubt as it was on arrival. If the publisher was cut off then and current later, the check passed on a fresh copy, and the answer was drawn up with the old one,
which may read nothing private. The same would have emptied lists of books and rules. Such a request now gets 503.
