#include "generator/generator.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "generator/factor_market.hpp"
#include "generator/flat_market.hpp"

namespace comove::generator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// Each has its own random numbers, so that a change of rate leaves the market as it was.
enum class Stream : std::uint64_t { kListings, kModel, kQuotes, kRoster };

Random random_for(std::uint64_t seed, Stream stream) {
  return Random{mix(seed) + static_cast<std::uint64_t>(stream)};
}

std::unique_ptr<Model> make_model(const Options& options, std::span<const Listing> listings) {
  const Random random = random_for(options.seed, Stream::kModel);
  if (options.profile.flat) {
    return std::make_unique<FlatMarket>(options.profile, random);
  }
  std::optional<std::int64_t> first_crash;
  if (options.profile.crashes) {
    first_crash = (options.history + 20s).count();
  }
  return std::make_unique<FactorMarket>(options.profile, listings, first_crash, random);
}

std::int32_t mid_of(const Listing& listing, double drift) {
  // Below a hundred ticks the spread would make quotes unusable.
  const double half_ticks = std::clamp(2 * listing.price_in_ticks() * std::exp(drift), 200.0, 1e9);
  return static_cast<std::int32_t>(std::lround(half_ticks));
}

}  // namespace

std::uint32_t Options::lines() const {
  return parts > 1 ? parts : std::max<std::uint32_t>(profile.delivery.lags.size(), 1);
}

Generator::Generator(Options options)
    : options_(std::move(options)),
      origin_(options_.start - options_.history),
      listings_(make_listings(options_.profile, random_for(options_.seed, Stream::kListings))),
      roster_(listings_, options_.profile.churn, random_for(options_.seed, Stream::kRoster)),
      model_(make_model(options_, listings_)),
      traffic_(options_.profile),
      random_(random_for(options_.seed, Stream::kQuotes)),
      moves_(listings_.size()),
      drifts_(listings_.size()) {
  invariant(options_.part < options_.parts && options_.parts <= listings_.size(),
            "every part has an instrument");
  for (const Listing& listing : listings_) {
    const std::size_t later = listings_.size() - 1 - books_.size();
    books_.push_back(
        {.closing_mid = mid_of(listing, 0),
         .tick_nanos = static_cast<std::int32_t>(listing.tick_nanos),
         .closes_at_ms = static_cast<std::int32_t>(999 - 1000 * later / listings_.size())});
  }
}

std::span<const Quote> Generator::next() {
  block_.clear();
  while (block_.empty() &&
         (!options_.length || milliseconds{millisecond_} < options_.history + *options_.length)) {
    if (millisecond_ % 1000 == 0) {
      open_second(millisecond_ / 1000);
    }
    fill_millisecond();
    keep_own_quotes();
    roster_.name(block_);
    add_junk();
    ++millisecond_;
  }
  table_.renumber(block_, roster_.symbols());
  return block_;
}

void Generator::open_second(std::int64_t second) {
  // A pull of hours toward the first price, too slow to show in a window, keeps long runs sane.
  constexpr double kPull = 1.0 / 20'000;
  if (const Planting* planting = model_->step(second, moves_)) {
    announce(*planting);
    roster_.keep(planting->members, planting->to);
  }
  roster_.churn(second);
  for (std::size_t i = 0; i < books_.size(); ++i) {
    drifts_[i] += listings_[i].volatility * moves_[i] - kPull * drifts_[i];
    books_[i].opening_mid = std::exchange(books_[i].closing_mid, mid_of(listings_[i], drifts_[i]));
  }
  closed_ = 0;
}

void Generator::announce(const Planting& planting) const {
  if (!options_.on_planted) {
    return;
  }
  // The data's first second has no price before it, and so no return.
  const seconds lost{planting.starts == 0 ? 1 : 0};
  PlantedGroup group{.kind = planting.kind,
                     .starts = origin_ + seconds{planting.starts + 1} + lost,
                     .ends = origin_ + seconds{planting.ends},
                     .from = origin_ + seconds{planting.from} + lost,
                     .to = origin_ + seconds{planting.to}};
  for (const std::uint32_t member : planting.members) {
    group.members.push_back(roster_.symbol_of(member));
  }
  std::ranges::sort(group.members);
  options_.on_planted(group);
}

void Generator::fill_millisecond() {
  const std::int64_t at_ms = millisecond_ % 1000;
  std::uint32_t closing = 0;
  while (closed_ + closing < books_.size() && books_[closed_ + closing].closes_at_ms == at_ms) {
    ++closing;
  }
  const std::int64_t live_ms = millisecond_ - milliseconds{options_.history}.count();
  const std::uint32_t due = live_ms < 0 ? 0 : traffic_.quotes_in(live_ms);

  for (std::uint32_t made = closing; made < due; ++made) {
    const std::uint32_t instrument = traffic_.draw_instrument(random_);
    const Book& book = books_[instrument];
    std::int64_t mid = book.closing_mid;
    if (instrument >= closed_) {
      const std::int64_t move = book.closing_mid - book.opening_mid;
      const auto flicker = static_cast<std::int64_t>(random_.below(5)) - 2;
      mid = book.opening_mid + move * at_ms / (book.closes_at_ms + 1) + flicker;
    }
    block_.push_back(make_quote(instrument, mid, random_.below(3)));
  }
  for (const std::uint32_t end = closed_ + closing; closed_ < end; ++closed_) {
    block_.push_back(make_quote(closed_, books_[closed_].closing_mid, 0));
  }

  // Each quote falls at random within its own share of the millisecond.
  const Duration share = Duration{1ms} / std::max<std::int64_t>(std::ssize(block_), 1);
  UnixNanos time = origin_ + milliseconds{millisecond_};
  for (Quote& quote : block_) {
    quote.time = time + Duration{random_.below(share.count())};
    time += share;
  }
}

void Generator::keep_own_quotes() {
  const std::uint32_t lines = options_.lines();
  const auto line_of = [lines](const Quote& quote) { return index(quote.symbol) % lines; };
  if (options_.parts > 1) {
    std::erase_if(block_, [&](const Quote& quote) { return line_of(quote) != options_.part; });
  }
  const auto& [length, period] = options_.profile.silence;
  const milliseconds live = milliseconds{millisecond_} - options_.history;
  if (live >= 0s && live % period >= period - length) {
    const std::int64_t silent = live / period % lines;
    std::erase_if(block_, [&](const Quote& quote) { return line_of(quote) == silent; });
  }
}

void Generator::add_junk() {
  constexpr milliseconds kFirstBurst = 5500ms;
  const milliseconds live = milliseconds{millisecond_} - options_.history;
  if (live % 1min != kFirstBurst) return;
  const UnixNanos time = origin_ + milliseconds{millisecond_ + 1} - 1ns;
  for (std::uint32_t i = options_.part; i < options_.profile.junk; i += options_.parts) {
    // Half are priced 0, and half look like a real listing that never quotes again.
    const Price price{i % 2 == 0 ? 0 : Price::kOne};
    block_.push_back({time, roster_.add(fmt::format("JUNK{}-{}", live / 1min, i)), price, price});
  }
}

Quote Generator::make_quote(std::uint32_t instrument, std::int64_t mid,
                            std::uint64_t widening) const {
  // A mid between two ticks needs an odd spread, and one on a tick an even one.
  const std::int64_t spread = 2 - mid % 2 + 2 * static_cast<std::int64_t>(widening);
  const std::int64_t tick = books_[instrument].tick_nanos;
  return {.symbol = SymbolId{instrument},
          .bid = Price{(mid - spread) / 2 * tick},
          .ask = Price{(mid + spread) / 2 * tick}};
}

}  // namespace comove::generator
