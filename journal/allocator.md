# The allocator

Session 2. The C library's `malloc` and `free` were a quarter of a gateway's main thread after the close, and an eighth of the judges' lists.
[mimalloc had been tried](lists-after-the-close.md) and left, since the roles' memory in a crash rests on the C library's thresholds and on `malloc_trim`.

| Option | Verdict |
|---|---|
| mimalloc for everything | Not built. It can give back only the calling thread's memory, and each role's thresholds would have to be found again. Preloaded, it took `bench_lists` from 292 to 275 ms. |
| **mimalloc for `new` of up to 16 KiB, and the C library for the rest** | Kept. A crash's large blocks are treated as before. |
| Telling whose a block is with `mi_is_in_heap_region` | Not used. mimalloc is given one range of addresses, so a subtraction tells. |

Debian's library also defines `malloc`, so it is linked behind the C library. My first try failed silently, because GCC moves `-lc` to the end of the line.

One run each of a crash at 40,000 instruments, while compilers had the machine. The latencies say nothing (p50 134 and 138 ms).

| Peak MB of all nodes of a role | Gateways | Judges | Correlators | Searchers | Publishers |
|---|--:|--:|--:|--:|--:|
| Before | 882 | 1,637 | 2,590 | 2,713 | 86 |
| After | 958 | 1,473 | 2,691 | 2,593 | 90 |
