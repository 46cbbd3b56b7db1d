// A crash's flips are some hundred megabytes, which each node on their way receives, parses and
// encodes in fresh memory. In pages of 4 KiB the faults take several times as long as all that
// work, so this program asks for huge pages for every large block (journal/quick-crash.md).

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <new>

// GCC would take them for a mismatch where it inlined only one.
// NOLINTBEGIN(*-no-malloc)
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  constexpr std::size_t kLargeBytes = 4 << 20;
  auto* const block = static_cast<char*>(std::malloc(bytes));
  if (block == nullptr) throw std::bad_alloc();
  if (bytes >= kLargeBytes) [[unlikely]] {
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(block) % ::getpagesize();
    ::madvise(block - offset, bytes + offset, MADV_HUGEPAGE);
  }
  return block;
}

[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*bytes*/) noexcept {
  std::free(block);
}
// NOLINTEND(*-no-malloc)
