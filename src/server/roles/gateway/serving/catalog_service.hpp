#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.hpp"
#include "log/replicated_log.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// A gateway's conversations with the nodes that follow and change the catalog.
class CatalogService {
 public:
  /// A follower that has more than this unread is sent the whole catalog once it has drained.
  static constexpr std::size_t kMaxBacklogBytes = Catalog::kMaxBytes + (8 << 20);

  struct Handlers {
    /// Logs the change, or returns false if this gateway does not lead.
    std::function<bool(const wire::CatalogChange&)> propose;
    /// Null if no other gateway is known to lead.
    std::function<std::unique_ptr<Dialer>(Dialer::Handlers)> dial_leader;
    /// Whether this gateway has caught up with a leader.
    std::function<bool()> is_current;
  };

  /// The references outlive this.
  CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                 Handlers handlers);

  void accept(std::unique_ptr<Link>&& link);

  /// Passes on the effect of a change that has just been applied.
  void publish(const wire::CatalogUpdate& update);

  /// Logs a change of this gateway's own, or passes it to the leader if it can.
  void submit(const wire::CatalogChange& change) {
    if (!handlers_.propose(change)) forward(change);
  }

  /// The catalog has been replaced by a checkpoint's.
  void restart();

  /// Brings new and drained followers up to date, if this gateway itself is. Call it often.
  void greet_followers();

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    std::vector<std::string> prefixes;
    /// What it has, from its Follow until it is greeted.
    std::optional<wire::CatalogFollow> waiting;
    bool greeted = false;
  };

  void receive(Caller& caller, const wire::CatalogMessage& message);
  void greet(Caller& caller);
  static void fall_behind(Caller& caller);
  void forward(const wire::CatalogChange& change);

  Env& env_;
  const log::ReplicatedLog& log_;
  const Catalog& committed_;
  Handlers handlers_;
  std::list<Caller> callers_;
  std::unique_ptr<Dialer> leader_;
  Handle hang_up_;
};

}  // namespace comove
