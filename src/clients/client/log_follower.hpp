#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/archive.hpp"
#include "client/freshness.hpp"
#include "client/log_witness.hpp"
#include "client/result_chain.hpp"
#include "client/step_chain.hpp"
#include "cluster/cluster.hpp"
#include "runtime/env.hpp"
#include "runtime/gateway_dialers.hpp"

namespace comove {

/// Delivers what the log commits. It is linked to every gateway and takes each step and result
/// from whichever is first, so the loss of one costs no time. Do not destroy it from a handler.
///
/// A log can lose its tail only while its gateways are down. So each new link is trusted only once
/// the log is known still to have all that was seen before:
///
///     kClosed --opens--> kGreeting --its Head--> kVerifying --verdict--> kTrusted
///
/// Only a trusted link is listened to, or sent proposals. Any link may close at any time.
class LogFollower {
 public:
  /// Leave on_step or on_result empty to be sent none of those.
  struct Handlers {
    /// Forget all earlier steps. Called before the first step, and again if the follower fell more
    /// than a window behind. The next step starts a new chain, whatever its `previous`, and names
    /// the holder of every slot.
    std::function<void()> on_restart;
    /// Each step names the one before as `previous`. `more` says that a newer one is committed, so
    /// this one need only be absorbed. Whenever it is false, the steps since the restart fill the
    /// window of every view (or reach back to the start of the log). So if no gateway has the
    /// whole window, it stays true until one has, or the window has moved past the hole.
    std::function<void(const wire::Step& step, bool more)> on_step;
    /// A step that is not committed, and may never be. It follows the last one that on_step had,
    /// which came without `more`. The committed step of its version still comes there.
    std::function<void(const wire::Step& step)> on_ahead;
    /// In rising order for each view, and independent of the steps: a result may come before its
    /// step. What a slow program or a loss of all gateways has missed is made up for, if the log
    /// can be read: `follows` shows what is left out. Results are whole
    /// unless there is an on_graph. Then one may be `graph_pending`, or already `graph_missing`.
    /// It is `late` unless its window is known to have closed within the last 2 s.
    std::function<void(const wire::Result& result)> on_result;
    /// For each result that was delivered as `graph_pending`, in rising order: what its graph adds,
    /// or that it is `missing` for good. Left out only if the log cannot be read.
    std::function<void(const wire::GraphReport& report)> on_graph;
    /// Called once the settings are known, before any step or result, and when they change.
    std::function<void(const wire::Settings& settings)> on_settings;
    /// The log has lost some of what was delivered. Drop everything: settings, steps and results
    /// all start again, and versions may repeat with other contents.
    std::function<void()> on_rewind;
    /// The view's last result is no longer current: none has followed it for a step and a second,
    /// or it says `no_quotes`. The next result with quotes ends this state.
    std::function<void(const std::string& view)> on_stale;
    /// False for a node, which needs neither `late` nor on_stale, and so no links for the time.
    bool judges_age = true;
    /// A restart goes back at least so many places further, if the log can give them. Those steps
    /// come with `more`, and are never `in_turn`.
    std::int64_t lead_in = 0;
  };

  /// Starts with each view's latest result. With `recent_results` (1 to 64), it starts with up to
  /// that many, and never makes up for more. One that takes steps keeps up with those, so its
  /// default is 1. Uses the node token if the cluster has one; without it, it can follow but not
  /// propose.
  LogFollower(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers,
              std::optional<std::uint32_t> recent_results = {});

  /// Offers a result to the log, again and again if need be, until on_result delivers one of that
  /// view that is later than `result.follows()`. It replaces the view's earlier proposal.
  void propose(const wire::Result& result);

  /// Offers a report, until the log has made that version or a later one final. The log takes it
  /// only while the version's result is `graph_pending`, and then gives up all earlier graphs.
  void propose(const wire::GraphReport& report);

  /// Delivers the view's recent results once more, with its next one. For a caller that dropped
  /// them while the view was not in force. Do not call it from on_result.
  void repeat_results(const std::string& view) { chains_.erase(view); }

  /// Restarts the steps from that version or an earlier one. Do not call it from on_step.
  void repeat_steps(Version from) { steps_->repeat_from(from); }

  /// Whether on_ahead is worth the leader's sending a copy of each step. At first it is.
  void want_ahead(bool is_wanted);

  /// Stops offering results of that version or later. Call it before on_step returns, if that
  /// brings another step than on_ahead did.
  void withdraw_from(Version version);

  /// Stops offering the proposals of every other view.
  void withdraw_all_but(std::span<const std::string> views);

  /// The newest settings heard of, if any. A step carries those that apply to it.
  const std::optional<wire::Settings>& settings() const { return settings_; }

  /// Head.endings, as of those settings.
  const auto& endings() const { return head_.endings(); }

  /// The log takes no more of the view's results up to this version. See wire::Removal.
  Version closed_until(const std::string& view) const;

  /// The newest version known to be sealed, or 0. Kept up to date only if steps are followed.
  Version newest() const { return steps_->newest(); }

  /// As StepChain::lacks_window().
  bool lacks_window() const { return steps_->lacks_window(); }

  /// Whether any gateway is linked.
  bool is_connected() const;
  /// As GatewayDialers::history().
  std::string history() const { return dialers_.history(); }
  /// If a gateway is refused for keeping another log, adds why to the node's detail.
  void describe_objection(wire::NodeStatus& status) const;

 private:
  enum class Trust { kClosed, kGreeting, kVerifying, kTrusted };

  struct Gateway {
    std::size_t rank = 0;
    Trust trust = Trust::kClosed;
    /// What came while it was being verified, starting with its Head.
    std::vector<wire::ArchiveMessage> held;
    Handle verification;
    /// The last step that it sent ahead, until it says that this is committed.
    std::optional<wire::Step> ahead;
  };

  Dialer::Handlers add_gateway(std::size_t rank);
  void greet(Gateway& gateway);
  void send_wishes(const Gateway& gateway);
  static void distrust(Gateway& gateway);
  void receive(Gateway& gateway, wire::ArchiveMessage& message);
  void take_verdict(Gateway& gateway, LogWitness::Verdict verdict);
  void start_afresh();
  void take(Gateway& gateway, wire::ArchiveMessage& message);
  void take_step(wire::Step step);
  void take_head(const wire::Head& head);
  void take_result(const wire::Result& result);
  ResultChain& chain_of(const std::string& view);
  void offer(wire::Message& proposal);
  void offer_reports(const std::string& view);
  void offer_all();
  void keep_offering();
  void send_to_all(const wire::Message& message);

  Env& env_;
  Handlers handlers_;
  std::optional<std::uint32_t> recent_results_;
  bool wants_ahead_ = true;
  std::optional<Freshness> freshness_;
  Archive archive_;
  LogWitness witness_{archive_};
  std::optional<wire::Settings> settings_;
  wire::Head head_;  ///< The one that brought those settings.
  std::optional<StepChain> steps_;
  std::map<std::string, ResultChain, std::less<>> chains_;
  std::map<std::string, wire::Message, std::less<>> proposals_;
  std::map<std::string, std::map<Version, wire::Message>, std::less<>> reports_;
  std::deque<Gateway> gateways_;
  GatewayDialers dialers_;
  Handle resend_;
};

}  // namespace comove
