#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/list_follower.hpp"
#include "client/log_follower.hpp"
#include "roles/judge/lists/list_worker.hpp"
#include "roles/judge/steps_ahead.hpp"

namespace comove {

/// The list views that are placed on one judge, and their drafts on the way into the log. It has
/// links of its own, so it shares only the node's thread with the views of the whole market.
class PlacedViews {
 public:
  static constexpr Duration kPulsePeriod = 100ms;
  /// A view that is taken away is computed for this long still, while its new judge starts.
  static constexpr Duration kLinger = 2s;
  /// A draft waits this long if it would skip a version, which another judge may have. If that is a
  /// fed file's, this judge then goes back for it.
  static constexpr Duration kPatience = 400ms;
  static constexpr std::size_t kMaxDrafts = 8;
  /// Views that are estimated to cost more have a worker of their own, so no other waits for them.
  static constexpr Duration kLargeCost = 50ms;

  PlacedViews(Env& env, const Cluster& cluster, const NodeSpec& self);

  /// Takes what the catalog says of a view. `list` is null if there is no such view.
  void update(const std::string& name, lists::Definition list, lists::Formers formers,
              const wire::ListPlace& place);

  /// Has the leader move all its views to other judges.
  void leave();

  std::size_t size() const { return views_.size(); }
  bool has(const std::string& name) const { return views_.contains(name); }
  /// Not counting those that linger.
  bool has_views() const;
  Version newest() const { return steps_.newest(); }
  bool is_ready() const {
    return steps_.is_connected() && (newest() == Version{} || !small_.is_behind());
  }

 private:
  struct Draft {
    ListWorker::Draft made;
    Instant due_at;  ///< For its first offer.
    /// The rest is of its offers since the leader last changed, and of the last of them.
    int offers = 0;
    std::optional<Instant> offered_at;
    bool was_forwarded = false;
  };

  struct Open {
    std::int64_t version = 0;
    Version needs_from;
    bool is_in_turn = false;
  };

  struct View {
    lists::Definition list;
    lists::Formers formers;
    /// The log's last result, or only its version and next id. Null until that is known.
    ResultPtr last;
    /// As in ListWorker::Order.
    std::shared_ptr<const wire::ListResult> stored;
    lists::Definition stored_list;
    bool is_standby = false;
    ListWorker* worker = nullptr;
    /// `last` is still being read. A result that followed it now would give its groups new ids.
    bool is_reading = false;
    /// The version of `last` when the steps were last repeated, which would not help twice.
    std::optional<std::int64_t> repeated_after;
    /// Each follows the one before, and the first follows `last`.
    std::deque<Draft> drafts;
    std::optional<Instant> taken_away_at;
    std::uint32_t cost_us = 0;
    std::uint64_t edges = 0;  ///< In its last draft.
  };

  ListWorker::Handlers handlers_of(const ListWorker* worker);
  void take_step(const wire::Step& step, bool more);
  void take_back(Version lost, const Tape& before);
  void restart_steps();
  void forget_results();
  void take_last(const wire::ListResult& stored, const lists::Definition& list);
  void take_result(const wire::Result& result);
  void do_without_last(const std::string& name);
  void take_drafts(std::vector<ListWorker::Draft>& drafts);
  void take_logged(const wire::ListLogged& logged);
  void take_leader(std::uint64_t term, Instant pulsed_at);
  static void start_from_last(const std::string& name, View& view);
  static void go_on(const std::string& name, View& view);
  bool choose_worker(const std::string& name, View& view);
  void drop(const std::string& name);
  std::optional<Version> steps_to_repeat(const View& view) const;
  void repeat_steps();
  bool is_leader_silent() const;
  bool is_due(const View& view, const Draft& draft) const;
  void offer(View& view);
  void offer_all();
  void send_offers();
  void pulse();
  void send(wire::ListMessage& message);

  Env& env_;
  bool judges_market_;
  std::uint32_t market_us_ = 0;
  wire::ListPulse pulse_;
  std::map<std::string, View> views_;
  std::deque<Open> open_;  ///< The steps that can still get results.
  std::string reported_;   ///< The last view whose cost has been told.
  wire::ListMessage offers_;
  std::size_t offered_bytes_ = 0;
  Handle offering_;
  Handle offering_standbys_;
  std::uint64_t term_ = 0;
  Instant leader_heard_at_ = env_.now();
  Instant leader_near_at_ = env_.now();
  /// When the last pulse that a leader has answered was sent.
  Instant leader_read_until_;
  ListWorker small_;
  ListWorker large_;
  ListFollower results_;
  StepsAhead ahead_;
  LogFollower steps_;
  Handle pulsing_;
};

}  // namespace comove
