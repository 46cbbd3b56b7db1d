#include "measure/pages.hpp"

#include <sys/mman.h>

#include <new>
#include <tuple>

namespace comove {

void Pages::grow(std::size_t bytes) {
  const std::size_t held = start_ ? start_.get_deleter().bytes : 0;
  if (bytes <= held) return;
  void* const start =
      start_ ? ::mremap(start_.get(), held, bytes, MREMAP_MAYMOVE)
             : ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  ::madvise(start, bytes, MADV_HUGEPAGE);
  std::ignore = start_.release();
  start_ = {start, Unmap{bytes}};
}

void Pages::Unmap::operator()(void* start) const { ::munmap(start, bytes); }

}  // namespace comove
