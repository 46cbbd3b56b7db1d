#include "log/storage/age_clock.hpp"

#include <algorithm>

namespace comove::log {
namespace {

/// A smaller step is a correction, and is followed at once.
constexpr Duration kMinJump = 1min;

}  // namespace

UnixNanos AgeClock::stamp() {
  const UnixNanos now = read().value_or(env_.wall_clock());
  const bool is_settled = offset_ && env_.now() >= settles_at_;
  return std::max(now, is_settled ? believed() : newest_.value_or(now));
}

std::optional<UnixNanos> AgeClock::earliest() {
  const std::optional<UnixNanos> now = read();
  if (!now || env_.now() < settles_at_) return {};
  return std::min(*now, believed());
}

std::optional<UnixNanos> AgeClock::read() {
  const std::optional<UnixNanos> now =
      config_.cluster_time ? config_.cluster_time() : env_.wall_clock();
  if (!now) return {};
  const bool is_off = offset_ && std::chrono::abs(*now - believed()) >= kMinJump;
  const bool starts_far = !offset_ && newest_ && std::chrono::abs(*now - *newest_) > kProbation;
  if (starts_far || (is_off && env_.now() < settles_at_)) settles_at_ = env_.now() + kProbation;
  const bool has_jumped = is_off && env_.now() >= settles_at_;
  if (has_jumped && !jumped_at_) jumped_at_ = env_.now();
  if (!has_jumped || env_.now() >= *jumped_at_ + kProbation) {
    offset_ = now->time_since_epoch() - env_.now().time_since_epoch();
    jumped_at_.reset();
  }
  return now;
}

}  // namespace comove::log
