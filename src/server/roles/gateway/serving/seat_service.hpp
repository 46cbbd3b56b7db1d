#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "log/replicated_log.hpp"
#include "runtime/role.hpp"

namespace comove {

/// The state of a gateway that has caught up with its log, but whose site takes no quotes.
inline constexpr const char* kNotLinked = "not linked";

/// Serves `comove gateways` and `upgrade`. Each SeatRequest gets one SeatReport, and nothing is
/// remembered between them: the caller repeats its request until a report shows the change.
class SeatService {
 public:
  /// Works towards that active format, and returns the obstacle, if any.
  using Upgrade = std::function<std::string(std::uint32_t format)>;

  /// The references outlive this.
  SeatService(log::ReplicatedLog& log, const Role& gateway, Upgrade upgrade)
      : log_(log), gateway_(gateway), upgrade_(std::move(upgrade)) {}

  void accept(std::unique_ptr<Link>&& link);

 private:
  wire::SeatReport serve(const wire::SeatRequest& request);

  log::ReplicatedLog& log_;
  const Role& gateway_;
  Upgrade upgrade_;
  std::map<const Link*, std::unique_ptr<Link>> callers_;
};

}  // namespace comove
