#include "client/blocking.hpp"

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace comove {

void await_query(SystemEnv& env, const std::function<Handle(Archive::Done)>& start) {
  std::optional<Error> failure;
  const Handle query = start([&](const std::optional<Error>& error) {
    failure = error;
    env.stop();
  });
  env.run();
  if (failure) throw Error("{}", failure->what());
}

wire::Summary read_summary(SystemEnv& env, Archive& archive, bool last_prices,
                           std::string_view line) {
  wire::Summary summary;
  await_query(env, [&](Archive::Done done) {
    return archive.summary([&](wire::Summary& answer) { summary.Swap(&answer); }, std::move(done),
                           last_prices, line);
  });
  return summary;
}

wire::Head change_settings(SystemEnv& env, const Cluster& cluster, const wire::Settings& settings) {
  Archive archive(env, cluster, "settings");
  const wire::Head before = read_summary(env, archive).head();
  if (settings.step_s() != before.settings().step_s()) {
    throw Error("the step is {} s for the life of this cluster: another step needs a new cluster",
                before.settings().step_s());
  }

  wire::Message follow;
  follow.mutable_archive()->mutable_follow();
  wire::Message proposal;
  *proposal.mutable_archive()->mutable_settings() = settings;
  proposal.mutable_archive()->set_replaces_serial(before.settings_serial());
  std::optional<wire::Head> after;
  std::string refusal;
  std::string trouble = "no gateway leads";
  const auto on_message = [&](wire::Message& message) {
    if (message.archive().has_refusal()) {
      refusal = message.archive().refusal();
      return env.stop();
    }
    const wire::Head& head = message.archive().head();
    if (after || head.settings_serial() <= before.settings_serial()) return;
    if (head.settings().SerializeAsString() != settings.SerializeAsString()) return;
    after = head;
    env.stop();
  };
  std::optional<GatewayDialers> gateways;
  gateways.emplace(env, cluster.addresses(RoleKind::kGateway),
                   cluster.hello("settings", wire::Hello::PROPOSE), [&](std::size_t rank) {
                     return Dialer::Handlers{
                         .on_open = [&, rank] { (*gateways)[rank].send(follow); },
                         .on_message = on_message,
                         .on_close = [&](std::string_view reason) { trouble = reason; }};
                   });
  const Handle resend = env.every(100ms, [&] { gateways->send_to_all(proposal); });
  const Handle timeout = env.after(5s, [&] { env.stop(); });
  env.run();
  if (!after && !refusal.empty()) throw Error("the settings were refused: {}", refusal);
  if (!after) throw Error("the gateways did not confirm the settings ({})", trouble);
  return *after;
}

}  // namespace comove
