#pragma once

#include <map>
#include <memory>

#include "log/replicated_log.hpp"
#include "runtime/role.hpp"

namespace comove {

/// The state of a gateway that has caught up with its log, but whose site takes no quotes.
inline constexpr const char* kNotLinked = "not linked";

/// Serves `comove gateways`. Each SeatRequest gets one SeatReport, and nothing is remembered
/// between them: the caller repeats its request until the roster shows the change.
class SeatService {
 public:
  /// The references outlive this.
  SeatService(log::ReplicatedLog& log, const Role& gateway) : log_(log), gateway_(gateway) {}

  void accept(std::unique_ptr<Link>&& link);

 private:
  wire::SeatReport serve(const wire::SeatRequest& request);

  log::ReplicatedLog& log_;
  const Role& gateway_;
  std::map<const Link*, std::unique_ptr<Link>> callers_;
};

}  // namespace comove
