#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/first_use.hpp"
#include "base/quote_source.hpp"
#include "generator/closes.hpp"
#include "generator/listing.hpp"
#include "generator/model.hpp"
#include "generator/profile.hpp"
#include "generator/roster.hpp"
#include "generator/traffic.hpp"

namespace comove::generator {

/// A group that the generator has made to move together.
struct PlantedGroup {
  std::string_view kind;
  /// Sorted.
  std::vector<std::string> members;
  /// The first and last version whose return holds their common move.
  Version starts;
  Version ends;
  /// The first and last version at which they are a clique for kWindow and kThreshold, with room
  /// to spare: they may be one earlier and later too.
  Version from;
  Version to;
};

struct Options {
  Profile profile;
  std::uint64_t seed = 1;
  /// Where history ends and the full rate begins. It shifts the times and changes nothing else.
  Version start;
  std::chrono::seconds history{kWindow};
  /// How long after `start` a profile that crashes first does.
  std::chrono::seconds crash_at{20};
  /// How long to go on after `start`. Without it, for ever.
  std::optional<std::chrono::seconds> length;
  /// Hands out only every `parts`th instrument, from number `part`. The parts together are the
  /// whole, and each does little work for the others' quotes.
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  /// Called as each group is planted, before any of the quotes that show it.
  std::function<void(const PlantedGroup&)> on_planted;

  /// How many lines carry the whole market.
  std::uint32_t lines() const;
};

/// A synthetic quote feed that depends on its options alone.
///
/// In each second an instrument's quotes wander toward a closing price that the Model has chosen,
/// reach it in one closing quote, and after that vary only in their spread. History is the closing
/// quotes alone, so it gives the very returns that the full rate would, and so does any other rate.
class Generator final : public QuoteSource {
 public:
  explicit Generator(const Options& options);

  /// About a millisecond of quotes.
  std::span<const Quote> next() override;
  UnixNanos complete_until() const override {
    return origin_ + std::chrono::milliseconds{millisecond_};
  }
  std::span<const std::string> symbols() const override { return table_.symbols(); }

  /// Of the whole market, whatever the part.
  std::span<const Listing> listings() const { return listings_; }

 private:
  /// Mid prices are in half ticks.
  struct Book {
    std::int32_t opening_mid = 0;
    std::int32_t closing_mid = 0;
    std::int32_t tick_nanos = 0;
    /// The millisecond of each second that holds the closing quote. Busy instruments close last.
    std::int32_t closes_at_ms = 0;
  };

  /// A quote that falls to this part.
  struct Pick {
    /// The stream just after its ticket.
    Random random{0};
    /// Among the whole market's quotes in the millisecond.
    std::uint32_t place = 0;
    std::uint32_t ticket = 0;
    std::uint32_t instrument = 0;
  };

  void open_second(std::int64_t second);
  void announce(const Planting& planting) const;
  void fill_millisecond();
  /// Draws the instruments of the whole market's next `quotes`.
  std::span<const Pick> pick_own(std::uint32_t quotes);
  void drop_silent_line();
  void add_junk();
  void add_quote(UnixNanos time, std::uint32_t instrument, std::int64_t mid,
                 std::uint64_t widening);

  Options options_;
  Version origin_;
  std::vector<Listing> listings_;
  Roster roster_;
  Closes closes_;
  Traffic traffic_;
  Random random_;
  std::vector<Book> books_;
  std::vector<Pick> picks_;
  /// Since the origin.
  std::int64_t millisecond_ = 0;
  /// The instruments below this have had their closing quote in this second.
  std::uint32_t closed_ = 0;
  std::vector<Quote> block_;
  FirstUse table_;
};

}  // namespace comove::generator
