#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "roles/gateway/leader.hpp"
#include "roles/gateway/lists/placer.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// A gateway's conversations with the nodes that follow list views and propose their results. It
/// passes results on as they are packed, and never reads one.
class ListService {
 public:
  /// A caller that has more than this unread loses its link, and starts again.
  static constexpr std::size_t kMaxBacklogBytes = 2 * Catalog::kMaxBytes;
  /// Proposals are logged together, at most this often.
  static constexpr Duration kBatchPeriod = 1ms;

  struct Handlers {
    /// Null if no other gateway is known to lead.
    std::function<std::unique_ptr<Dialer>(Dialer::Handlers)> dial_leader;
    /// Whether this gateway has caught up with a leader.
    std::function<bool()> is_current;
  };

  ListService(Env& env, const Ledger& committed, Handlers handlers)
      : env_(env), committed_(committed), handlers_(std::move(handlers)) {}

  void accept(std::unique_ptr<Link>&& link);

  /// Null when this gateway no longer leads.
  void set_leader(Leader* leader, std::uint64_t term);

  /// Passes on a record of results that has just been applied.
  void publish(const std::string& serialized);

  /// The ledger has been replaced by a checkpoint.
  void restart();

  /// Call it often, with the log's term.
  void tick(std::uint64_t term);

 private:
  struct Committed {
    wire::ListResult result;
    std::int64_t decided_at_ns = 0;
  };
  using CommittedPtr = std::shared_ptr<Committed>;

  struct Caller {
    std::unique_ptr<Link> link;
    /// The views that it follows, each with the definition that it was sent last.
    std::unordered_map<std::string, std::uint64_t> views;
    /// Those that it has yet to be sent the last result of.
    std::set<std::string> ungreeted;
    /// All were decided at one time.
    std::vector<CommittedPtr> unsent;
    std::size_t unsent_bytes = 0;
  };

  void receive(Caller& caller, wire::ListMessage& message);
  void follow(Caller& caller, const wire::ListFollow& request);
  void greet(Caller& caller);
  /// Does nothing unless the caller follows the view.
  void queue(Caller& caller, const CommittedPtr& committed);
  /// Adds the unsent results to `batch`, and sends it.
  static void flush(Caller& caller, wire::ListBatch batch = {});
  void take(Caller& caller, wire::ListMessage& message);
  void log_proposals();
  void forward(wire::ListMessage& message);
  void tell_term(const Caller& caller, std::int64_t pulsed_at_ns = 0) const;

  Env& env_;
  const Ledger& committed_;
  Handlers handlers_;
  std::list<Caller> callers_;
  /// Of the views in force, since this gateway started.
  std::unordered_map<std::string, CommittedPtr> last_;
  std::uint64_t revision_ = 0;
  Handle flushing_;

  Leader* leader_ = nullptr;
  std::uint64_t term_ = 0;
  std::optional<Placer> placer_;
  std::vector<wire::ListResult> proposals_;
  Instant logged_at_;
  Handle logging_;

  /// It is dialled when first needed, and kept for the term.
  std::unique_ptr<Dialer> to_leader_;
};

}  // namespace comove
