#include "client/log_follower.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Duration kResendPeriod = 200ms;
/// A gateway that sends more than this while it is being verified is dialled again.
constexpr std::size_t kMaxHeldMessages = 4096;

wire::Hello::Purpose purpose_for(const Cluster& cluster) {
  const bool is_node = !cluster.credentials.secured() || !cluster.credentials.node_token.empty();
  return is_node ? wire::Hello::PROPOSE : wire::Hello::READ;
}

}  // namespace

LogFollower::LogFollower(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers,
                         std::optional<std::uint32_t> recent_results)
    : env_(env),
      handlers_(std::move(handlers)),
      recent_results_(handlers_.on_step ? recent_results.value_or(1) : recent_results),
      archive_(env, cluster, name, Archive::kPatience,
               handlers_.on_graph ? Archive::Results::kGroupsFirst : Archive::Results::kWhole),
      dialers_(env, cluster.addresses(RoleKind::kGateway),
               cluster.hello(name, purpose_for(cluster)),
               [this](std::size_t rank) { return add_gateway(rank); }) {
  archive_.do_without_absent_gateways();  // The present must not wait for the past.
  if (handlers_.on_result && handlers_.judges_age) {
    freshness_.emplace(env, cluster, name, handlers_.on_stale);
  }
  start_afresh();
}

Dialer::Handlers LogFollower::add_gateway(std::size_t rank) {
  Gateway& gateway = gateways_.emplace_back();
  gateway.rank = rank;
  const auto on_message = [this, &gateway](wire::Message& message) {
    receive(gateway, *message.mutable_archive());
  };
  return {.on_open = [this, &gateway] { greet(gateway); },
          .on_message = on_message,
          .on_close = [&gateway](std::string_view) { distrust(gateway); }};
}

bool LogFollower::is_connected() const {
  return std::ranges::any_of(gateways_,
                             [this](const Gateway& each) { return dialers_[each.rank].is_open(); });
}

void LogFollower::describe_objection(wire::NodeStatus& status) const {
  const std::string why = dialers_.objection();
  if (!why.empty()) status.set_detail(fmt::format("{}; {}", status.detail(), why));
}

Version LogFollower::closed_until(const std::string& view) const {
  const auto found = std::ranges::find(head_.removals(), view, &wire::Removal::view);
  return to_version(found == head_.removals().end() ? 0 : found->version());
}

void LogFollower::greet(Gateway& gateway) {
  gateway.trust = Trust::kGreeting;
  send_wishes(gateway);
}

void LogFollower::want_ahead(bool is_wanted) {
  if (std::exchange(wants_ahead_, is_wanted) == is_wanted) return;
  for (const Gateway& gateway : gateways_) {
    if (gateway.trust != Trust::kClosed) send_wishes(gateway);
  }
}

void LogFollower::send_wishes(const Gateway& gateway) {
  wire::Message message;
  wire::Follow& follow = *message.mutable_archive()->mutable_follow();
  follow.set_steps(handlers_.on_step != nullptr);
  follow.set_ahead(handlers_.on_ahead && wants_ahead_);
  follow.set_results(handlers_.on_result ? recent_results_.value_or(1) : 0);
  follow.set_groups_first(handlers_.on_graph != nullptr);
  dialers_[gateway.rank].send(message);
}

void LogFollower::distrust(Gateway& gateway) {
  gateway.trust = Trust::kClosed;
  gateway.held.clear();
  gateway.verification.reset();
  gateway.ahead.reset();
}

void LogFollower::receive(Gateway& gateway, wire::ArchiveMessage& message) {
  invariant(gateway.trust != Trust::kClosed, "a closed link brings nothing");
  if (gateway.trust == Trust::kTrusted) return take(gateway, message);
  if (gateway.trust == Trust::kGreeting && !message.has_head()) return;
  if (gateway.held.size() == kMaxHeldMessages) throw Error("the log could not be checked in time");
  gateway.held.push_back(std::move(message));
  if (std::exchange(gateway.trust, Trust::kVerifying) == Trust::kVerifying) return;
  gateway.verification = witness_.verify(
      gateway.held, std::bind_front(&LogFollower::take_verdict, this, std::ref(gateway)));
}

void LogFollower::take_verdict(Gateway& gateway, LogWitness::Verdict verdict) {
  invariant(gateway.trust == Trust::kVerifying, "a verification ends with its link");
  if (verdict == LogWitness::Verdict::kUnknown)
    return dialers_[gateway.rank].redial("the log cannot be read");
  if (verdict == LogWitness::Verdict::kLost) {
    spdlog::warn("the log has lost records that this node had seen, so it starts afresh");
    start_afresh();
    if (handlers_.on_rewind) handlers_.on_rewind();
    // What any link has brought may be from before the loss.
    for (Gateway& each : gateways_) {
      if (each.trust != Trust::kClosed) dialers_[each.rank].redial("the log has gone back");
    }
    return;
  }
  gateway.trust = Trust::kTrusted;
  try {
    for (wire::ArchiveMessage& message : std::exchange(gateway.held, {})) take(gateway, message);
  } catch (const Error& error) {
    return dialers_[gateway.rank].redial(error.what());
  }
  offer_all();
}

void LogFollower::start_afresh() {
  witness_ = LogWitness(archive_);
  settings_.reset();
  head_.Clear();
  const auto on_step = [this](const wire::Step& step, bool more) {
    witness_.note(step);
    handlers_.on_step(step, more);
  };
  steps_.emplace(env_, archive_,
                 StepChain::Handlers{handlers_.on_restart, on_step, handlers_.lead_in});
  chains_.clear();
  proposals_.clear();
  reports_.clear();
}

void LogFollower::take(Gateway& gateway, wire::ArchiveMessage& message) {
  if (message.has_head()) take_head(message.head());
  if (!settings_) return;
  if (message.has_step() && handlers_.on_step) take_step(std::move(*message.mutable_step()));
  if (message.has_ahead() && handlers_.on_ahead) {
    const wire::Step& step = gateway.ahead.emplace(std::move(*message.mutable_ahead()));
    if (steps_->is_next(step)) handlers_.on_ahead(step);
  }
  if (message.has_committed()) {
    std::optional<wire::Step> step = std::exchange(gateway.ahead, std::nullopt);
    if (!step || step->version() != message.committed()) throw Error("no such step came ahead");
    take_step(std::move(*step));
  }
  if (message.has_result() && handlers_.on_result) {
    witness_.note(message.result());
    ResultChain& chain = chain_of(message.result().view());
    chain.add(std::move(*message.mutable_result()), wire::step_of(*settings_));
  }
}

void LogFollower::take_step(wire::Step step) {
  wire::validate(step.settings());
  witness_.note(step);
  steps_->add(std::move(step));
}

void LogFollower::take_head(const wire::Head& head) {
  wire::validate(head.settings());
  witness_.note(head);
  if (head.settings_serial() > head_.settings_serial()) {
    settings_ = head.settings();
    head_ = head;
    if (handlers_.on_settings) handlers_.on_settings(*settings_);
  }
  if (handlers_.on_step && settings_) steps_->add(head);
}

ResultChain& LogFollower::chain_of(const std::string& view) {
  const auto on_graph = [this](const wire::GraphReport& report) {
    if (handlers_.on_graph) handlers_.on_graph(report);
  };
  const ResultChain::Handlers handlers{std::bind_front(&LogFollower::take_result, this), on_graph};
  return chains_.try_emplace(view, env_, archive_, recent_results_, handlers).first->second;
}

void LogFollower::take_result(const wire::Result& result) {
  std::erase_if(proposals_, [&](const auto& entry) {
    return entry.first == result.view() &&
           entry.second.archive().result().follows() < result.version();
  });
  // A report that came before its result was ignored.
  offer_reports(result.view());
  if (!freshness_) return handlers_.on_result(result);
  handlers_.on_result(freshness_->mark(result, wire::step_of(settings_.value())));
}

void LogFollower::propose(const wire::Result& result) {
  if (to_version(result.follows()) < chain_of(result.view()).delivered()) return;
  wire::Message& message = proposals_[result.view()];
  *message.mutable_archive()->mutable_result() = result;
  offer_reports(result.view());
  offer(message);
  keep_offering();
}

void LogFollower::offer(wire::Message& proposal) {
  wire::Result& result = *proposal.mutable_archive()->mutable_result();
  result.set_is_ahead(handlers_.on_ahead && to_version(result.version()) > steps_->delivered());
  send_to_all(proposal);
}

void LogFollower::propose(const wire::GraphReport& report) {
  auto& reports = reports_[report.view()];
  *reports[to_version(report.version())].mutable_archive()->mutable_graph() = report;
  if (reports.size() > wire::kMaxPendingGraphs) reports.erase(reports.begin());
  offer_reports(report.view());
  keep_offering();
}

/// They all go, and in order, so that none overtakes an earlier one that was lost on its way.
void LogFollower::offer_reports(const std::string& view) {
  const auto found = reports_.find(view);
  if (found == reports_.end()) return;
  auto& reports = found->second;
  reports.erase(reports.begin(), reports.upper_bound(chain_of(view).newest_final()));
  for (const auto& [version, report] : reports) send_to_all(report);
}

void LogFollower::offer_all() {
  for (const auto& [view, reports] : reports_) offer_reports(view);
  std::erase_if(reports_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [view, proposal] : proposals_) offer(proposal);
}

void LogFollower::keep_offering() {
  if (resend_) return;
  resend_ = env_.every(kResendPeriod, [this] {
    offer_all();
    if (proposals_.empty() && reports_.empty()) resend_.reset();
  });
}

void LogFollower::withdraw_from(Version version) {
  std::erase_if(proposals_, [&](const auto& entry) {
    return to_version(entry.second.archive().result().version()) >= version;
  });
}

void LogFollower::withdraw_all_but(std::span<const std::string> views) {
  const auto is_other = [&](const auto& entry) {
    return std::ranges::find(views, entry.first) == views.end();
  };
  std::erase_if(proposals_, is_other);
  std::erase_if(reports_, is_other);
}

/// Every gateway keeps the proposal, so one that comes to lead logs it at once.
void LogFollower::send_to_all(const wire::Message& message) {
  const wire::Frame frame = wire::encode(message);
  for (const Gateway& gateway : gateways_) {
    if (gateway.trust == Trust::kTrusted) dialers_[gateway.rank].send(frame);
  }
}

}  // namespace comove
