#include "client/result_chain.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace comove {
namespace {

/// The rest of a greeting, or another gateway's, usually makes a query needless.
constexpr Duration kGreetingWait = 20ms;

}  // namespace

void ResultChain::add(const wire::Result& result, std::chrono::seconds step) {
  hold(result);
  release(step);
}

void ResultChain::hold(const wire::Result& result) {
  const Version version = to_version(result.version());
  if (version > delivered_) waiting_.try_emplace(version, result);
}

void ResultChain::release(std::chrono::seconds step) {
  while (!waiting_.empty()) {
    const Version follows = to_version(waiting_.begin()->second.follows());
    if (follows > delivered_ && follows != asked_until_ && waiting_.size() < depth_) {
      if (!fetch_) fetch_ = env_.after(kGreetingWait, [this, step] { fetch(step); });
      return;
    }
    const auto next = waiting_.extract(waiting_.begin());
    delivered_ = next.key();
    deliver_(next.mapped());
  }
  fetch_.reset();
}

/// If versions were skipped, the range has too few results, and release() asks for the one before.
void ResultChain::fetch(std::chrono::seconds step) {
  const wire::Result& result = waiting_.begin()->second;
  const Version to = to_version(result.follows());
  const auto wanted = static_cast<int>(depth_ - waiting_.size());
  const Version from = std::max(delivered_ + 1s, to - (wanted - 1) * step);
  const auto done = [this, to, step](const std::optional<Error>& error) {
    if (error) spdlog::warn("fetching results: {}", error->what());
    fetch_.reset();
    asked_until_ = to;
    release(step);
  };
  fetch_ = archive_.results(
      result.view(), from, to, [this](const wire::Result& older) { hold(older); }, done);
}

}  // namespace comove
