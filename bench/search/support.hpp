#pragma once

#include <ctime>
#include <string>

#include "files/bytes/input.hpp"
#include "graph/dimacs.hpp"

namespace comove::bench {

/// Unlike wall time, this leaves out the time that other jobs had the core.
inline double cpu_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

inline Graph load_graph(const std::string& path) {
  LineReader lines(path);
  return read_dimacs(lines.name(), [&] { return lines.next(); });
}

}  // namespace comove::bench
