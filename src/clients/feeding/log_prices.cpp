#include "feeding/log_prices.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "client/result_watch.hpp"
#include "wire/settings.hpp"

namespace comove::feeding {
namespace {

void add_last(StoredPrices& stored, const wire::Summary::LastPrice& last) {
  const UnixNanos time = to_time(last.time_ns());
  EarlierPrice& known = stored.symbols[last.symbol()].last;
  if (time >= known.time)
    known = {time, static_cast<double>(last.bid_plus_ask()) / (2 * Price::kOne)};
  stored.start = std::min(time, stored.start.value_or(time));
}

/// False if the log cannot be read.
bool add_log(StoredPrices& stored, const Cluster& log, const std::string& line) try {
  if (!ResultWatch::is_allowed(log)) throw Error("that needs the view token");
  SystemEnv env{log.credentials};
  Archive archive{env, log, "feed"};
  const wire::Summary summary = read_summary(env, archive, true, line);
  for (const auto& last : summary.last_prices()) add_last(stored, last);
  for (const auto& last : summary.open_prices()) add_last(stored, last);
  for (const wire::Split& split : summary.splits()) {
    const UnixNanos time = to_time(split.time_ns());
    stored.symbols[split.symbol()].splits.try_emplace(
        time, ShareSplit{split.symbol(), time, split.shares(), split.per(), split.is_definite()});
  }
  if (!log.site.empty() || summary.head().version() == 0) return true;
  const auto take = [&](const wire::Step& first) {
    const UnixNanos start = to_version(first.version()) - wire::step_of(summary.head().settings());
    stored.start = std::min(start, stored.start.value_or(start));
  };
  await_query(env,
              [&](Archive::Done done) { return archive.first_step({}, take, std::move(done)); });
  return true;
} catch (const Error& error) {
  spdlog::warn("these quotes are not checked against {}'s last prices: {}",
               log.site.empty() ? "the cluster" : "site " + log.site, error.what());
  return false;
}

}  // namespace

void compare_with_log(ReadOptions& options, const Cluster& cluster, const std::string& line) {
  options.earlier_prices = [cluster, line]() -> std::optional<StoredPrices> {
    StoredPrices stored;
    bool has_read = add_log(stored, cluster, line);
    if (const Cluster own = cluster.for_line(line); !own.site.empty()) {
      has_read |= add_log(stored, own, line);
    }
    return has_read ? std::optional{std::move(stored)} : std::nullopt;
  };
}

}  // namespace comove::feeding
