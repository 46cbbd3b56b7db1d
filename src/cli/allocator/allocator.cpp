// Where `new` takes its memory from (journal/allocator.md).
//
// Small blocks come from mimalloc, in a fraction of the time that the C library's take. Large ones
// stay with that library, which can be made to give them back after a crash, from any thread.

#include <mimalloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <new>

// NOLINTBEGIN(*-no-malloc)
namespace {

constexpr std::size_t kMostSmallBytes = 16 << 10;

/// The addresses that mimalloc has, which tell whose a block is. They cost nothing until used.
/// Should the system refuse them, or all be taken, the C library serves small blocks too.
std::uintptr_t range_start = 0;
std::size_t range_bytes = 0;

[[gnu::constructor(101)]] void start_mimalloc() {
  constexpr std::size_t kBytes = std::size_t{256} << 30;
  constexpr std::size_t kAlignment = 64 << 20;
  // What a node frees after one close, it takes again after the next.
  constexpr int kKeepFreedMillis = 5000;
  void* const mapped = ::mmap(nullptr, kBytes + kAlignment, PROT_NONE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) return;
  char* const start =
      static_cast<char*>(mapped) + -reinterpret_cast<std::uintptr_t>(mapped) % kAlignment;
  mi_option_enable(mi_option_limit_os_alloc);
#if MI_MALLOC_VERSION >= 212
  mi_option_set(mi_option_purge_delay, kKeepFreedMillis);
  mi_option_set(mi_option_arena_purge_mult, 1);
#else
  mi_option_set(mi_option_decommit_delay, kKeepFreedMillis);
  mi_option_set(mi_option_segment_decommit_delay, kKeepFreedMillis);
#endif
  if (!mi_manage_os_memory(start, kBytes, /*is_committed=*/false, /*is_large=*/false,
                           /*is_zero=*/true, /*numa_node=*/-1)) {
    return;
  }
  range_start = reinterpret_cast<std::uintptr_t>(start);
  range_bytes = kBytes;
}

bool is_small(std::size_t bytes) { return bytes <= kMostSmallBytes && range_bytes != 0; }

/// A crash's flips are some hundred megabytes, which each node on their way receives, parses and
/// encodes in fresh memory. In pages of 4 KiB the faults take several times as long as all that
/// work, so this asks for huge pages for every large block (journal/quick-crash.md).
void* hand_out(void* block, std::size_t bytes) {
  constexpr std::size_t kLargeBytes = 4 << 20;
  if (block == nullptr) throw std::bad_alloc();
  if (bytes >= kLargeBytes) [[unlikely]] {
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(block) % ::getpagesize();
    ::madvise(static_cast<char*>(block) - offset, bytes + offset, MADV_HUGEPAGE);
  }
  return block;
}

void give_back(void* block) {
  if (reinterpret_cast<std::uintptr_t>(block) - range_start < range_bytes) return mi_free(block);
  std::free(block);
}

}  // namespace

// GCC would take them for a mismatch where it inlined only one.
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  void* const block = is_small(bytes) ? mi_malloc(bytes) : nullptr;
  return block != nullptr ? block : hand_out(std::malloc(bytes), bytes);
}

[[gnu::noinline]] void* operator new(std::size_t bytes, std::align_val_t alignment) {
  const auto unit = static_cast<std::size_t>(alignment);
  void* const block = is_small(bytes + unit) ? mi_malloc_aligned(bytes, unit) : nullptr;
  return block != nullptr ? block : hand_out(std::aligned_alloc(unit, bytes), bytes);
}

[[gnu::noinline]] void operator delete(void* block) noexcept { give_back(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*bytes*/) noexcept {
  give_back(block);
}
[[gnu::noinline]] void operator delete(void* block, std::align_val_t /*alignment*/) noexcept {
  give_back(block);
}
[[gnu::noinline]] void operator delete(void* block, std::size_t /*bytes*/,
                                       std::align_val_t /*alignment*/) noexcept {
  give_back(block);
}
// NOLINTEND(*-no-malloc)
