#include "generator/closes.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace comove::generator {
namespace {

/// A smaller market's second takes well under a millisecond.
constexpr std::size_t kInstrumentsWorthAThread = 8192;

}  // namespace

std::int32_t mid_of(const Listing& listing, double drift) {
  // Below a hundred ticks the spread would make quotes unusable.
  const double half_ticks = std::clamp(2 * listing.price_in_ticks() * std::exp(drift), 200.0, 1e9);
  return static_cast<std::int32_t>(std::lround(half_ticks));
}

Closes::Closes(std::unique_ptr<Model> model, std::span<const Listing> listings, std::uint32_t part,
               std::uint32_t parts)
    : model_(std::move(model)),
      listings_(listings),
      part_(part),
      parts_(parts),
      moves_(listings.size()),
      drifts_(listings.size()),
      coming_(start()) {}

Closes::Second Closes::next() {
  Second second = coming_.get();
  coming_ = start();
  return second;
}

std::future<Closes::Second> Closes::start() {
  const bool is_large = listings_.size() >= kInstrumentsWorthAThread;
  return std::async(is_large ? std::launch::async : std::launch::deferred,
                    [this] { return compute(); });
}

Closes::Second Closes::compute() {
  // A pull of hours toward the first price, too slow to show in a window, keeps long runs sane.
  constexpr double kPull = 1.0 / 20'000;
  Second second{.mids = std::vector<std::int32_t>(listings_.size())};
  if (const Planting* planting = model_->step(second_++, moves_)) second.planting = *planting;
  for (std::size_t i = part_; i < listings_.size(); i += parts_) {
    drifts_[i] += listings_[i].volatility * moves_[i] - kPull * drifts_[i];
    second.mids[i] = mid_of(listings_[i], drifts_[i]);
  }
  return second;
}

}  // namespace comove::generator
