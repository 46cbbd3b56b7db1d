#pragma once

#include <boost/json/array.hpp>
#include <cstdint>
#include <optional>

#include "cli/publishers.hpp"

namespace comove::cli {

/// Reads the caller's alerts, each once and in order.
class AlertReader {
 public:
  /// `publishers` outlives this. `after` is an alert's id, or a Unix second.
  /// Without `after` it starts from now, and throws Error if no
  /// publisher says where that is.
  AlertReader(Publishers& publishers, std::optional<std::int64_t> after);

  /// The id up to which all have been read.
  std::int64_t after() const { return after_; }

  /// The next few. None while no publisher answers. Throws Error if they refuse.
  boost::json::array next();

 private:
  Publishers& publishers_;
  std::int64_t after_;
};

}  // namespace comove::cli
