#include "feeding/log_head.hpp"

#include <spdlog/spdlog.h>

#include <optional>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "client/blocking.hpp"
#include "client/leader_link.hpp"
#include "client/result_watch.hpp"
#include "system/system_env.hpp"
#include "wire/settings.hpp"

namespace comove::feeding {

wire::Head read_log_head(const Cluster& cluster, Duration patience) {
  SystemEnv env{cluster.credentials};
  std::optional<wire::Head> head;
  std::string trouble = "no gateway has answered";
  std::optional<LeaderLink> link;
  const auto take = [&](LeaderLink::Way way, const wire::Leadership& leadership) {
    if (!leadership.has_head()) return link->link(way).redial("the log is new");
    head = leadership.head();
    env.stop();
  };
  const auto note = [&](const std::string& reason, bool denied) {
    trouble = reason;
    if (denied) env.stop();
  };
  link.emplace(env, cluster, "feed", LeaderLink::Handlers{.on_way = take, .on_lost = note});
  const Handle notice = env.after(kQuietWait, [&] {
    spdlog::warn("no gateway takes quotes yet ({}); waiting up to {:.0f} s", trouble,
                 to_millis(patience) / 1000);
  });
  const Handle timeout = env.after(patience, [&] { env.stop(); });
  env.run();
  if (!head) throw Error("no gateway takes quotes ({})", trouble);
  return *head;
}

wire::Head read_log_head(const Cluster& cluster, std::string_view line) {
  const Cluster own = cluster.for_line(line);
  wire::Head head = read_log_head(own);
  if (own.site.empty()) return head;
  try {
    return read_log_head(cluster, kQuietWait - 100ms);
  } catch (const Error&) {
    spdlog::warn("the main log does not answer, so the quotes wait at site {}", own.site);
    return head;
  }
}

std::map<std::string, StoredSymbol> read_last_prices(const Cluster& cluster,
                                                     std::string_view line) {
  wire::Summary all;
  const auto read = [&](const Cluster& log) {
    try {
      if (!ResultWatch::is_allowed(log)) throw Error("that needs the view token");
      SystemEnv env{log.credentials};
      Archive archive{env, log, "feed"};
      all.MergeFrom(read_summary(env, archive, true, line));
    } catch (const Error& error) {
      spdlog::warn("these quotes are not checked against {}'s last prices: {}",
                   log.site.empty() ? "the cluster" : "site " + log.site, error.what());
    }
  };
  read(cluster);
  const UnixNanos returns_from =
      to_version(all.head().reaches_from()) - wire::step_of(all.head().settings());
  if (const Cluster own = cluster.for_line(line); !own.site.empty()) read(own);

  std::map<std::string, StoredSymbol> prices;
  all.mutable_last_prices()->MergeFrom(all.open_prices());
  for (const wire::Summary::LastPrice& last : all.last_prices()) {
    EarlierPrice& known = prices[last.symbol()].last;
    if (to_time(last.time_ns()) < known.time) continue;
    known = {to_time(last.time_ns()), static_cast<double>(last.bid_plus_ask()) / (2 * Price::kOne)};
  }
  for (const wire::Split& split : all.splits()) {
    prices[split.symbol()].splits.emplace(
        to_time(split.time_ns()),
        static_cast<double>(split.shares()) / static_cast<double>(split.per()));
  }
  for (auto& [symbol, stored] : prices) stored.returns_from = returns_from;
  return prices;
}

UnixNanos unchecked_from(const Cluster& cluster, const wire::Head& head) {
  if (head.version() == 0 || ResultWatch::is_allowed(cluster)) return UnixNanos::max();
  return to_version(head.version());
}

}  // namespace comove::feeding
