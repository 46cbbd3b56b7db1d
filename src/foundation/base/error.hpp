#pragma once

#include <fmt/format.h>

#include <source_location>
#include <stdexcept>
#include <string_view>
#include <utility>

namespace comove {

/// An operating error: bad input, a failed disk, a refusal. The text names the place and the
/// cause, and is fit to show to a user.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

/// Thrown from a timer, it ends the node's role, which is then started again.
class StartAgain : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void broken_invariant(std::string_view what, std::source_location where);

/// Aborts, in every build, if the program itself is wrong. Never for input: throw Error for that.
inline void invariant(bool holds, std::string_view what,
                      std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    broken_invariant(what, where);
  }
}

}  // namespace comove
