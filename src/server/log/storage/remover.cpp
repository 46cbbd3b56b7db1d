#include "log/storage/remover.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

void Remover::remove(Lane& lane, const std::string& name) {
  invariant(!is_busy_, "segments are removed one at a time");
  is_busy_ = true;
  try_remove(lane, name);
}

void Remover::try_remove(Lane& lane, const std::string& name) {
  attempt(
      lane, [this, name] { remove_file(folder_.disk(), name); },
      [this, &lane, name](const std::string& error) {
        is_busy_ = !error.empty();
        if (!is_busy_) return;
        spdlog::warn("log: cannot remove {} yet: {}", name, error);
        retry_ = env_.after(kRetryDelay, [this, &lane, name] { try_remove(lane, name); });
      });
}

}  // namespace comove::log
