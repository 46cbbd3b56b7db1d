#include "roles/publisher/harvest.hpp"

namespace comove::publisher {
namespace {

/// Beyond this the taker has stalled, and gets what it has missed in other ways.
constexpr std::size_t kMaxCrops = 1 << 16;

}  // namespace

void Harvest::add(const std::string& view, Unpack unpack) {
  const std::scoped_lock lock{mutex_};
  lasts_[view] = unpack;
  if (crops_.size() < kMaxCrops) crops_.emplace_back(view, std::move(unpack));
}

void Harvest::end(const std::string& view) {
  const std::scoped_lock lock{mutex_};
  lasts_.erase(view);
  crops_.emplace_back(view, nullptr);
}

void Harvest::rewind() {
  const std::scoped_lock lock{mutex_};
  lasts_.clear();
  crops_ = {{}};
}

Harvest::Crops Harvest::take() {
  const std::scoped_lock lock{mutex_};
  return std::exchange(crops_, {});
}

std::vector<std::string> Harvest::views() const {
  const std::scoped_lock lock{mutex_};
  std::vector<std::string> views;
  views.reserve(lasts_.size());
  for (const auto& [view, last] : lasts_) views.push_back(view);
  return views;
}

Version Harvest::newest(const std::string& view) const {
  const Unpack unpack = last(view);
  wire::PackedResult room;
  return unpack ? to_version(unpack(room).version()) : Version{};
}

Harvest::Unpack Harvest::last(const std::string& view) const {
  const std::scoped_lock lock{mutex_};
  const auto found = lasts_.find(view);
  return found != lasts_.end() ? found->second : nullptr;
}

}  // namespace comove::publisher
