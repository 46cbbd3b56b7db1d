#include "feeding/log_prices.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "client/result_watch.hpp"
#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove::feeding {
namespace {

/// Follows one symbol through steps, of which the first names every slot.
class MoveFinder {
 public:
  explicit MoveFinder(std::string symbol) : symbol_(std::move(symbol)) {}

  /// Its return or its gap, in ten-millionths.
  std::int32_t take(const wire::Step& step) {
    const int first_new = step.returns_size() - step.new_symbols_size();
    if (slot_ >= first_new) slot_ = -1;
    if (const int at = place_in(step.new_symbols()); at >= 0) slot_ = first_new + at;
    for (const wire::Step::Reassignment& change : step.reassigned()) {
      const int slot = static_cast<int>(change.slot());
      if (slot_ == slot) slot_ = -1;
      if (change.symbol() == symbol_) slot_ = slot;
    }
    return value_at(step.returns(), slot_) +
           value_at(step.unslotted_returns(), place_in(step.unslotted_symbols())) +
           value_at(step.gap_returns(), place_in(step.gap_symbols()));
  }

 private:
  int place_in(const auto& symbols) const {
    const auto found = std::find(symbols.begin(), symbols.end(), symbol_);
    return found == symbols.end() ? -1 : static_cast<int>(found - symbols.begin());
  }

  static std::int32_t value_at(const auto& values, int at) {
    return 0 <= at && at < values.size() ? values[at] : 0;
  }

  std::string symbol_;
  int slot_ = -1;
};

class LogPrices {
 public:
  LogPrices(Cluster cluster, std::string line)
      : cluster_(std::move(cluster)), line_(std::move(line)) {}

  std::map<std::string, StoredSymbol> read() {
    const wire::Summary main = summary_of(cluster_);
    settings_ = main.head().settings();
    for (const auto& last : main.last_prices()) sealed_[last.symbol()] = price_of(last);
    add(main);
    if (const Cluster own = cluster_.for_line(line_); !own.site.empty()) add(summary_of(own));
    return stored_;
  }

  /// As of read().
  StoredMoves moves(const std::string& symbol, UnixNanos from) try {
    if (!failure_.empty()) return {.failure = failure_};
    const StoredSymbol& stored = stored_[symbol];
    const EarlierPrice& sealed = sealed_[symbol];
    if (stored.last.time < from) return {.changes = std::vector<double>{}};
    if (sealed.time >= from) return {.changes = sealed_changes(symbol, from, sealed.time)};
    if (sealed.price == 0) return {};
    double change = stored.last.price / sealed.price;
    for (const auto& [time, ratio] : stored.splits) {
      if (sealed.time < time && time <= stored.last.time) change *= ratio;
    }
    return {.changes = std::vector{change}};
  } catch (const Error& error) {
    return {.failure = error.what()};
  }

 private:
  static EarlierPrice price_of(const wire::Summary::LastPrice& last) {
    return {to_time(last.time_ns()), static_cast<double>(last.bid_plus_ask()) / (2 * Price::kOne)};
  }

  wire::Summary summary_of(const Cluster& log) try {
    if (!ResultWatch::is_allowed(log)) throw Error("that needs the view token");
    SystemEnv env{log.credentials};
    Archive archive{env, log, "feed"};
    return read_summary(env, archive, true, line_);
  } catch (const Error& error) {
    spdlog::warn("these quotes are not checked against {}'s last prices: {}",
                 log.site.empty() ? "the cluster" : "site " + log.site, error.what());
    failure_ = error.what();
    return {};
  }

  void add(const wire::Summary& summary) {
    for (const auto* prices : {&summary.last_prices(), &summary.open_prices()}) {
      for (const wire::Summary::LastPrice& last : *prices) {
        EarlierPrice& known = stored_[last.symbol()].last;
        if (to_time(last.time_ns()) >= known.time) known = price_of(last);
      }
    }
    for (const wire::Split& split : summary.splits()) {
      stored_[split.symbol()].splits.emplace(
          to_time(split.time_ns()),
          static_cast<double>(split.shares()) / static_cast<double>(split.per()));
    }
  }

  /// Two, since the window that holds `from` may end with a price from before it.
  std::vector<double> sealed_changes(const std::string& symbol, UnixNanos from, UnixNanos until) {
    // Beyond `max_gap` a change is in no correlation, so it is sought only for a while.
    constexpr std::uint32_t kFurtherSteps = 400;
    constexpr double kWhole = 2e7;
    const Version first = first_version(from, {}, wire::step_of(settings_));
    if (first < kept_from_) return {};
    SystemEnv env{cluster_.credentials};
    Archive archive{env, cluster_, "feed"};
    await_query(env, [&](Archive::Done done) {
      return archive.first_step(
          {}, [&](wire::Step& step) { kept_from_ = to_version(step.version()); }, std::move(done));
    });
    if (first < kept_from_) return {};
    std::vector<double> changes;
    MoveFinder finder{symbol};
    std::uint32_t steps_left = settings_.max_gap() + kFurtherSteps;
    const auto take = [&](const wire::Step& step) {
      if (changes.size() == 2 || steps_left == 0) return env.stop();
      --steps_left;
      if (const double move = finder.take(step); move != 0) {
        changes.push_back((kWhole + move) / (kWhole - move));
      }
    };
    await_query(env, [&](Archive::Done done) {
      const Version last = first_version(until, {}, wire::step_of(settings_));
      return archive.steps(first, last, take, std::move(done));
    });
    return changes;
  }

  Cluster cluster_;
  std::string line_;
  wire::Settings settings_;
  std::map<std::string, StoredSymbol> stored_;
  std::map<std::string, EarlierPrice> sealed_;
  /// The oldest version that the log keeps, once that is known.
  Version kept_from_;
  std::string failure_;
};

}  // namespace

void compare_with_log(ReadOptions& options, const Cluster& cluster, const std::string& line) {
  const auto log = std::make_shared<LogPrices>(cluster, line);
  options.earlier_prices = [log] { return log->read(); };
  options.stored_moves = std::bind_front(&LogPrices::moves, log);
}

}  // namespace comove::feeding
