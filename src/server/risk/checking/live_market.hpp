#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/list_follower.hpp"
#include "client/log_follower.hpp"
#include "client/usual_keeper.hpp"
#include "events/recent.hpp"
#include "exposure/exposure.hpp"
#include "risk/checking/listings.hpp"
#include "risk/checking/rules.hpp"
#include "view/tape.hpp"

namespace comove::risk {

/// The newest versions' returns, and the results that rules have yet to be checked against.
class LiveMarket {
 public:
  /// Of histories, and of each view's results.
  static constexpr std::size_t kMostKept = 64;

  struct Arrival {
    wire::Result result;
    /// Empty if the results that they depend on are missing.
    std::optional<std::vector<events::Event>> events;
    Instant at;
    /// Every shard needs the same.
    GroupRisks::Factors factors = std::make_shared<GroupRisks::Factors::element_type>();
  };

  struct Handlers {
    std::function<void()> on_news;
    /// The log has lost its end, and versions may come again with other contents.
    std::function<void()> on_rewind;
  };

  LiveMarket(Env& env, const Cluster& cluster, const std::string& name, Handlers handlers);

  bool is_ready() const { return log_.settings() && step_ > 0s; }
  /// Whether the log has returns that it has yet to read.
  bool is_filling() const { return log_.newest() != Version{} && !has_filled_; }
  /// The same, unless only new quotes can bring them, as when the archive had the last window.
  bool will_fill() const { return is_filling() && !log_.lacks_window(); }
  /// These two may be asked once it is ready.
  const wire::Settings& settings() const { return *log_.settings(); }
  std::chrono::seconds step() const { return step_; }
  /// Null if there is none.
  HistoryPtr newest() const { return histories_.empty() ? nullptr : histories_.back(); }
  HistoryPtr history_at(Version version) const;
  /// Whether that history lacks the earlier days only because they are still being read.
  bool awaits_past(Version version) const;
  /// Of any view of the whole market.
  Version newest_result() const { return newest_result_; }
  /// The market days before the present one.
  UsualKeeper& usual() { return usual_; }

  Listings& listings() { return listings_; }

  /// Follows these list views, and no others.
  void follow(const std::set<std::string>& lists);

  /// Oldest first.
  const std::deque<Arrival>& results(const std::string& view) const;
  /// Drops each list view's results up to the version that `needless_until` gives for it.
  void trim_lists(const std::function<Version(const std::string& view)>& needless_until);

 private:
  struct View {
    bool is_list = false;
    events::Recent recent{1};
    std::deque<Arrival> results;
  };

  LogFollower::Handlers log_handlers();
  void rewind_lists();
  void add_past();
  void take(const wire::Step& step, bool more);
  void take(const wire::Result& result);
  void rewind();

  Env& env_;
  Handlers handlers_;
  std::chrono::seconds step_{};
  Tape tape_;
  LastMoves moves_;
  UsualKeeper usual_;
  std::deque<HistoryPtr> histories_;
  bool has_filled_ = false;
  Version newest_result_;
  std::map<std::string, View> views_;
  LogFollower log_;
  ListFollower lists_;
  Listings listings_;
};

}  // namespace comove::risk
