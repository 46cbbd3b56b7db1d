#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "generator/listing.hpp"
#include "generator/model.hpp"

namespace comove::generator {

/// An instrument's mid price in half ticks, when the logarithm of its price has moved by `drift`.
std::int32_t mid_of(const Listing& listing, double drift);

/// Turns a Model's moves into each second's closing prices.
///
/// A second of a large market takes milliseconds, which a live feed would lose just after each
/// close. So there the next second is worked out on another thread while this one is played.
class Closes {
 public:
  struct Second {
    /// By instrument, in half ticks. Only those of this part are set.
    std::vector<std::int32_t> mids;
    /// The group that starts in this second, if one does.
    std::optional<Planting> planting;
  };

  /// For every `parts`th instrument from number `part`. `listings` must outlive this.
  Closes(std::unique_ptr<Model> model, std::span<const Listing> listings, std::uint32_t part,
         std::uint32_t parts);
  Closes(const Closes&) = delete;
  Closes& operator=(const Closes&) = delete;

  /// Seconds 0, 1, 2... in turn.
  Second next();

 private:
  std::future<Second> start();
  Second compute();

  std::unique_ptr<Model> model_;
  std::span<const Listing> listings_;
  std::uint32_t part_;
  std::uint32_t parts_;
  std::int64_t second_ = 0;
  std::vector<double> moves_;
  /// The logarithm of each price over its first.
  std::vector<double> drifts_;
  /// Its computation uses all of the above, and its destructor waits for that.
  std::future<Second> coming_;
};

}  // namespace comove::generator
