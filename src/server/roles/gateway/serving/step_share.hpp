#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "log/replicated_log.hpp"

namespace comove {

/// The readers to which one gateway sends a large step at once. It sends it to the rest later.
///
/// Every reader follows every gateway, so each would get five copies while the results are on
/// their way. Two are enough to hide a slow gateway. The leader is the source of those who take
/// steps ahead, and the followers that are heard share out all else. Gateways need not agree: at
/// worst a reader gets a third copy, or waits for the late ones.
class StepShare {
 public:
  StepShare(const log::Status& status, const wire::Roster& roster, std::string_view self);

  bool has(std::string_view reader, bool takes_ahead) const;

 private:
  bool leads_;
  std::size_t followers_ = 0;
  /// This gateway's among them.
  std::optional<std::size_t> place_;
};

}  // namespace comove
