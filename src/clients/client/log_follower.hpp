#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/archive.hpp"
#include "client/result_chain.hpp"
#include "cluster/cluster.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Delivers what the log commits. It is linked to every gateway and takes each step and result
/// from whichever is first, so the loss of one costs no time. Do not destroy it from a handler.
class LogFollower {
 public:
  /// Leave on_step or on_result empty to be sent none of those.
  struct Handlers {
    /// Forget all earlier steps. Called before the first step, and again if the follower fell more
    /// than a window behind. The next step starts a new chain,
    /// whatever its `previous`, and lists every instrument in new_symbols.
    std::function<void()> on_restart;
    /// Each step names the one before as `previous`. `more` says that a newer one is committed, so
    /// this one need only be absorbed. Whenever it is false, the steps since the restart fill the
    /// window of every view (or reach back to the start of the log). So if no gateway has the
    /// whole window, it stays true until one has, or the window has moved past the hole.
    std::function<void(const wire::Step& step, bool more)> on_step;
    /// In rising order for each view, and independent of the steps: a result may come before its
    /// step. After a loss of all gateways only the newest `recent_results` are made up for, and
    /// only if the log can be read: `follows` shows what is left out.
    std::function<void(const wire::Result& result)> on_result;
    /// Called once the settings are known, before any step or result, and when they change.
    std::function<void(const wire::Settings& settings)> on_settings;
  };

  /// Starts with up to `recent_results` (1 to 64) of each view's latest results. Uses the node
  /// token if the cluster has one; without it, it can follow but not propose.
  LogFollower(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers,
              std::uint32_t recent_results = 1);

  /// Offers a result to the log, again and again if need be, until on_result delivers one of that
  /// view that is later than `result.follows()`. It replaces the view's earlier proposal.
  void propose(const wire::Result& result);

  /// The names of the instruments of the last step delivered.
  std::span<const std::string> symbols() const { return symbols_; }

  /// The newest settings heard of, if any. A step carries those that apply to it.
  const std::optional<wire::Settings>& settings() const { return settings_; }

  /// The newest version known to be sealed, or 0. Kept up to date only if steps are followed.
  Version newest() const { return newest_; }

  /// Whether any gateway is linked.
  bool is_connected() const;

 private:
  void greet(Dialer& gateway);
  void receive(wire::ArchiveMessage& message);
  void take_head(const wire::Head& head);
  void take_step(wire::Step& step);
  void take_result(const wire::Result& result);
  ResultChain& chain_of(const std::string& view);
  void advance();
  void fetch(Version from, bool restarts);
  void deliver(const wire::Step& step);
  void schedule_advance(Duration delay);
  void send_to_all(const wire::Message& message);

  Env& env_;
  Handlers handlers_;
  std::uint32_t recent_results_;
  std::vector<std::unique_ptr<Dialer>> gateways_;
  std::optional<wire::Settings> settings_;
  std::uint64_t settings_serial_ = 0;
  Version newest_;
  Version delivered_;    ///< The last step's version, or 0 before a restart.
  Version filled_from_;  ///< Every step from this version on has been delivered.
  Version needed_from_;  ///< The oldest version that the last step's windows depend on.
  std::map<Version, wire::Step> waiting_;
  std::vector<std::string> symbols_;
  std::map<std::string, wire::Message, std::less<>> proposals_;
  Archive archive_;
  std::map<std::string, ResultChain, std::less<>> chains_;
  Handle fetch_;
  Handle advance_;
  Handle resend_;
};

}  // namespace comove
