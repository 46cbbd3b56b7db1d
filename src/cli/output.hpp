#pragma once

#include <cstdio>
#include <iostream>

#include "base/error.hpp"

namespace comove::cli {

/// Throws Error if anything that was printed to standard output has been lost.
inline void flush_output() {
  if (!std::cout.flush() || std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw Error("cannot write to standard output");
  }
}

}  // namespace comove::cli
