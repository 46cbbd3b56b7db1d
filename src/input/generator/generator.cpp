#include "generator/generator.hpp"

#include <algorithm>
#include <utility>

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
    first_crash = (options.history + options.crash_at).count();
  }
  return std::make_unique<FactorMarket>(options.profile, listings, first_crash, random);
}

Options checked(Options options) {
  invariant(options.part < options.parts && options.parts <= options.profile.instruments,
            "every part has an instrument");
  return options;
}

}  // namespace

std::uint32_t Options::lines() const {
  return parts > 1 ? parts : std::max<std::uint32_t>(profile.delivery.lags.size(), 1);
}

Generator::Generator(const Options& options)
    : options_(checked(options)),
      origin_(options_.start - options_.history),
      listings_(make_listings(options_.profile, random_for(options_.seed, Stream::kListings))),
      roster_(listings_, options_.profile.churn, random_for(options_.seed, Stream::kRoster)),
      closes_(make_model(options_, listings_), listings_, options_.part, options_.parts),
      traffic_(options_.profile, options_.part, options_.parts),
      random_(random_for(options_.seed, Stream::kQuotes)) {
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
    drop_silent_line();
    roster_.name(block_);
    add_junk();
    ++millisecond_;
  }
  table_.renumber(block_, roster_.symbols());
  return block_;
}

void Generator::open_second(std::int64_t second) {
  const auto [mids, planting] = closes_.next();
  if (planting) {
    announce(*planting);
    roster_.keep(planting->members, planting->to);
  }
  roster_.churn(second);
  for (std::size_t i = options_.part; i < books_.size(); i += options_.parts) {
    books_[i].opening_mid = std::exchange(books_[i].closing_mid, mids[i]);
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

  const std::uint32_t drawn = std::max(due, closing) - closing;
  const std::span<const Pick> picks = pick_own(drawn);

  // The whole market's quotes share out the millisecond, and each falls at random within its share.
  const std::uint32_t places = drawn + closing;
  const Duration share = Duration{1ms} / std::max(places, 1U);
  const UnixNanos start = origin_ + milliseconds{millisecond_};
  const auto time_of = [&](std::uint32_t place) {
    Random random = random_;
    random.skip(place);
    return start + place * share + Duration{random.below(share.count())};
  };

  for (auto [random, place, ticket, instrument] : picks) {
    const Book& book = books_[instrument];
    std::int64_t mid = book.closing_mid;
    if (instrument >= closed_) {
      const std::int64_t move = book.closing_mid - book.opening_mid;
      const auto flicker = static_cast<std::int64_t>(random.below(5)) - 2;
      mid = book.opening_mid + move * at_ms / (book.closes_at_ms + 1) + flicker;
    }
    add_quote(time_of(place), instrument, mid, random.below(3));
  }
  for (std::uint32_t place = drawn; place < places; ++place, ++closed_) {
    if (closed_ % options_.parts != options_.part) continue;
    add_quote(time_of(place), closed_, books_[closed_].closing_mid, 0);
  }
  random_.skip(places);
}

/// All parts read one stream of random numbers. A quote takes one for its ticket, one for its
/// spread, and one for its flicker unless it has closed. So the ticket alone says where the next
/// quote's numbers begin, and another part's quote costs one number and no branch.
std::span<const Generator::Pick> Generator::pick_own(std::uint32_t quotes) {
  if (quotes == 0) return {};
  if (picks_.size() < quotes) picks_.resize(quotes);
  const std::uint32_t first_open = traffic_.first_ticket(closed_);
  Random random = random_;
  std::size_t own = 0;
  for (std::uint32_t place = 0; place < quotes; ++place) {
    const std::uint32_t ticket = Traffic::draw_ticket(random);
    picks_[own] = {random, place, ticket};
    own += traffic_.is_own(ticket) ? 1 : 0;
    random.skip(ticket >= first_open ? 2 : 1);
  }
  random_ = random;
  // In a loop of their own, these cache misses overlap.
  for (Pick& pick : std::span{picks_}.first(own)) {
    pick.instrument = traffic_.holder(pick.ticket);
    __builtin_prefetch(&books_[pick.instrument]);
  }
  return std::span{picks_}.first(own);
}

void Generator::drop_silent_line() {
  const std::uint32_t lines = options_.lines();
  const auto line_of = [lines](const Quote& quote) { return index(quote.symbol) % lines; };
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

void Generator::add_quote(UnixNanos time, std::uint32_t instrument, std::int64_t mid,
                          std::uint64_t widening) {
  // A mid between two ticks needs an odd spread, and one on a tick an even one.
  const std::int64_t spread = 2 - mid % 2 + 2 * static_cast<std::int64_t>(widening);
  const std::int64_t tick = books_[instrument].tick_nanos;
  // Field by field, because copying a Quote that has only just been built stalls the processor.
  Quote& quote = block_.emplace_back();
  quote.time = time;
  quote.symbol = SymbolId{instrument};
  quote.bid = Price{(mid - spread) / 2 * tick};
  quote.ask = Price{(mid + spread) / 2 * tick};
}

}  // namespace comove::generator
