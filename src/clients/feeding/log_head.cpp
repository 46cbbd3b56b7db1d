#include "feeding/log_head.hpp"

#include <spdlog/spdlog.h>

#include <optional>

#include "base/error.hpp"
#include "client/leader_link.hpp"
#include "system/system_env.hpp"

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

UnixNanos time_of(const wire::Head& head) {
  return head.clock_ns() != 0 ? to_time(head.clock_ns()) : std::chrono::system_clock::now();
}

}  // namespace comove::feeding
