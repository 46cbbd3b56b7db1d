#pragma once

#include <malloc.h>

namespace comove {

/// Hands freed memory back to the system, which the allocator would otherwise keep for good. It
/// takes some milliseconds, so call it only after dropping something large.
inline void release_free_memory() { ::malloc_trim(0); }

}  // namespace comove
