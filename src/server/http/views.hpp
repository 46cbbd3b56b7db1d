#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/list_view.hpp"
#include "client/catalog_client.hpp"
#include "http/changes.hpp"
#include "http/view_body.hpp"
#include "roles/publisher/outlook.hpp"
#include "users/registry.hpp"

namespace comove::http {

/// The list views in the catalog, who may see them, and the requests under /v1/views.
class Views {
 public:
  /// Changes are made one at a time, since each is conditional on the room that the last left.
  static constexpr std::size_t kMaxWaitingChanges = 512;
  static constexpr std::size_t kMaxWaitingOfOne = 128;

  using Respond = std::function<void(Response)>;

  struct Found {
    std::string id;
    /// Null, and 0, if there is no such view now.
    lists::Definition list;
    std::uint64_t revision = 0;
    /// The caller may read only later results.
    Version hidden_until;
  };

  Views(Env& env, const Cluster& cluster, std::string name, const publisher::Outlook& publisher,
        users::Registry& registry);

  /// Calls `next`, later, with whether we have every change that was made before now.
  void when_current(std::function<void(bool is_current)> next);

  /// What the caller means by a name or an id. Empty if it may not read that, or its history.
  std::optional<Found> find(const users::Caller& who, std::string_view name) const;

  /// The publisher knows the settings. Throws Error for a bad request.
  void list(const Target& target, const users::Caller& who, const Respond& respond);
  void handle(const Request& request, std::string_view name, const users::Caller& who,
              const Respond& respond, std::function<bool()> is_waiting);

 private:
  struct Change {
    users::Caller who;
    std::string name;
    /// Empty to drop the view.
    std::optional<ViewBody> body;
    Preconditions preconditions;
    Respond respond;
    /// Whether its caller still awaits the answer.
    std::function<bool()> is_waiting;
    Instant deadline;
  };

  void confirm();
  /// Responds with what `make` gives once we are current, unless that is nothing.
  void answer_when_current(const users::Caller& who, const Respond& respond,
                           std::function<std::optional<Response>()> make);
  Response describe(const users::Caller& who, const wire::ListView& list,
                    const wire::CatalogEntry& entry, Status status = Status::ok) const;
  const wire::CatalogEntry* entry_of(const std::string& id) const;

  std::optional<Response> enqueue(Change change);
  void make_changes();
  /// Each answers the first change, or else sends it to the log and gives nothing.
  std::optional<Response> put(const Change& change);
  std::optional<Response> drop(const Change& change);
  /// `what` is for the audit trail, and is empty if the view stays as it is.
  std::optional<Response> commit(wire::CatalogChange change, const std::string& id,
                                 const std::string& what,
                                 const std::function<Response(std::uint64_t revision)>& made);

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  const publisher::Outlook& publisher_;
  users::Registry& registry_;
  /// By id.
  std::map<std::string, lists::Definition, std::less<>> views_;
  /// Linked from the first request that needs it.
  std::optional<CatalogClient> catalog_;
  /// Those who came since the confirmation that is under way, if any, began.
  std::vector<std::function<void(bool)>> unconfirmed_;
  Handle confirming_;
  Handle patience_;
  /// Until then, a request waits for the gateways even if they have yet to be reached.
  Instant starting_until_ = env_.now() + 5s;
  std::deque<Change> changes_;
  Handle committing_;
};

Response no_such_view(std::string_view view);
/// For a request that cannot be decided without the log.
Response starting();

}  // namespace comove::http
