#pragma once

#include <span>
#include <string_view>

namespace comove::http {

struct Asset {
  /// Below web/public/, with a leading slash.
  std::string_view path;
  std::string_view content;
};

/// The trader screen's files. The build generates this from web/public/.
std::span<const Asset> assets();

}  // namespace comove::http
