#pragma once

// raft.h of 0.22.1 defines types inside static assertions, which C++ forbids.
#include <cassert>
#include <cstddef>
#include <cstdint>
#include <cstdio>

#pragma push_macro("static_assert")
#undef static_assert
#define static_assert(...) static_assert(true)
extern "C" {
#include <raft.h>

// From its trail.h, which is not installed.
// NOLINTBEGIN(readability-identifier-naming)
int TrailAppend(raft_trail* trail, raft_term term);
void TrailTruncate(raft_trail* trail, raft_index index);
// NOLINTEND(readability-identifier-naming)
}
#pragma pop_macro("static_assert")
