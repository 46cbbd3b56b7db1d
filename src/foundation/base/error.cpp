#include "base/error.hpp"

#include <cstdio>
#include <cstdlib>

namespace comove {

void broken_invariant(std::string_view what, std::source_location where) {
  fmt::print(stderr, "comove: broken invariant at {}:{}: {}\n", where.file_name(), where.line(),
             what);
  std::abort();
}

}  // namespace comove
