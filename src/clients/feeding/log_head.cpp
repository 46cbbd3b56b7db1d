#include "feeding/log_head.hpp"

#include <spdlog/spdlog.h>

#include <list>
#include <optional>

#include "base/error.hpp"
#include "runtime/dialer.hpp"
#include "system/system_env.hpp"

namespace comove::feeding {

wire::Head read_log_head(const Cluster& cluster, Duration patience) {
  SystemEnv env{cluster.credentials};
  std::optional<wire::Head> head;
  std::string trouble = "none of them leads";
  std::list<Dialer> gateways;
  for (const Address& address : cluster.addresses(RoleKind::kGateway)) {
    const auto take = [&, i = gateways.size()](wire::Message& message) {
      const wire::Leadership& leadership = message.feed().leadership();
      if (!leadership.leads()) return;
      if (!leadership.has_head()) return std::next(gateways.begin(), i)->redial("the log is new");
      head = leadership.head();
      env.stop();
    };
    const auto note = [&, address](std::string_view reason) {
      trouble = fmt::format("{}: {}", to_string(address), reason);
    };
    gateways.emplace_back(env, std::vector{address}, cluster.hello("feed", wire::Hello::FEED),
                          Dialer::Handlers{.on_message = take, .on_close = note});
  }
  const Handle notice = env.after(2s, [&] {
    spdlog::warn("no gateway takes quotes yet ({}); waiting up to {:.0f} s", trouble,
                 to_millis(patience) / 1000);
  });
  const Handle timeout = env.after(patience, [&] { env.stop(); });
  env.run();
  if (!head) throw Error("no gateway takes quotes ({})", trouble);
  return *head;
}

}  // namespace comove::feeding
