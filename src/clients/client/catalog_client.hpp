#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "cluster/cluster.hpp"
#include "runtime/gateway_dialers.hpp"

namespace comove {

/// A node's copy of some of the catalog, and its way to change it. It needs the node token. It is
/// linked to every gateway, and takes each update from whichever is first. A large copy it fetches
/// from one follower, and only if no gateway's news continues the copy that it has.
///
/// A change counts as made once most gateways have applied it, and confirm() hears from most of
/// them. So a node that confirms has every change that any node had been told was made. The copy
/// skips no change, and loses one that was made only if the log has lost its end.
///
/// No callback runs inside the call that set it up, and none may destroy the client.
class CatalogClient {
 public:
  /// How long change() and confirm() try.
  static constexpr Duration kPatience = 5s;

  /// Gets the keys whose entries have been written or removed. The first call, which may have none,
  /// says that the copy has arrived.
  using OnChange = std::function<void(const std::vector<std::string>& keys)>;

  CatalogClient(Env& env, const Cluster& cluster, std::string_view name,
                std::vector<std::string> prefixes, OnChange on_change);

  bool has_copy() const { return log_ != 0; }
  const Catalog& copy() const { return copy_; }

  /// When `done` is called the copy has the change, unless its verdict is UNKNOWN or TOO_LARGE.
  /// Dropping the handle ends the tries, but the change may still be made. Only a client that
  /// follows kFormatKey sends what only format 8 takes. Throws Error as Catalog::validate() does.
  [[nodiscard]] Handle change(wire::CatalogChange change,
                              std::function<void(const wire::CatalogOutcome&)> done);

  /// Calls `done` with true once the copy has all that was made before this call.
  [[nodiscard]] Handle confirm(std::function<void(bool)> done);

  /// The copy has all that was made before this time. Only confirm() moves it.
  std::optional<Instant> confirmed_at() const { return confirmed_at_; }

  /// From the next link on, sealed() keeps up with the log, and `on_seal` is told as it rises.
  void follow_seals(std::function<void()> on_seal) { on_seal_ = std::move(on_seal); }
  /// The copy has every change that was logged before the seal of this version.
  Version sealed() const { return sealed_; }
  /// Counts the times that the copy may have gone back, so that revisions may come again.
  std::uint64_t rewinds() const { return rewinds_; }

 private:
  struct Gateway {
    std::uint64_t revision = 0;  ///< The newest that it has applied, in the copy's log.
    std::uint64_t probe = 0;     ///< The newest that it has sent back.
    std::uint64_t log = 0;
    bool owes_greeting = false;
    /// As in its last greeting.
    bool has_withheld = false;
    bool leads = false;
    wire::CatalogUpdate pieces;
    /// The newest of its news that the copy has yet to reach.
    std::deque<wire::CatalogNews> ahead;
  };

  /// A change, or else a confirmation.
  struct Request {
    std::optional<wire::CatalogChange> change;
    std::function<void(const wire::CatalogOutcome&)> done;
    Instant since;
    std::weak_ptr<void> wanted;
    std::uint64_t log = 0;  ///< The one that its change was first sent to.
    bool is_too_large = false;
    int sent = 0;
    int rounds_to_pass = 0;  ///< Of retry(), before a change is sent again.
  };

  Dialer::Handlers add_gateway(std::size_t rank);
  void follow(std::size_t rank, bool if_small = true);
  void receive(std::size_t rank, wire::CatalogMessage message);
  void receive(std::size_t rank, const wire::CatalogUpdate& update);
  void receive(std::size_t rank, wire::CatalogNews& news);
  void take_news_in_reach();
  void take(const wire::CatalogNews& news);
  void take(const wire::CatalogUpdate& update);
  bool is_lacking(const Gateway& gateway) const;
  std::optional<std::size_t> best_source() const;
  void fetch_if_lacking();
  bool can_take(const wire::CatalogUpdate& update) const;
  Handle start(Request request);
  void send(std::uint64_t serial, Request& request);
  void retry();
  void settle();
  std::optional<wire::CatalogOutcome> outcome_of(std::uint64_t serial,
                                                 const Request& request) const;
  bool most(const std::function<bool(const Gateway&)>& test) const;

  Env& env_;
  std::vector<std::string> prefixes_;
  OnChange on_change_;
  std::function<void()> on_seal_;
  Catalog copy_;
  Version sealed_;
  std::uint64_t rewinds_ = 0;
  std::uint64_t log_ = 0;
  std::string history_;  ///< As GatewayDialers::history(), at the last message.
  /// The log may have lost its end, so only a whole update can be taken.
  bool is_doubted_ = false;
  /// It runs from when a gateway has withheld what the copy lacks.
  Handle fetch_timer_;
  /// Whether a source has been asked, or a piece has come, since that began.
  bool is_fetching_ = false;
  std::optional<Instant> confirmed_at_;
  std::uint64_t serial_ = 0;
  std::map<std::uint64_t, Request> requests_;
  std::deque<Gateway> gateways_;
  GatewayDialers dialers_;
  Handle retries_;
  Handle settling_;
};

}  // namespace comove
