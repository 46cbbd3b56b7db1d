#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "admission/census.hpp"
#include "catalog/list_view.hpp"
#include "client/catalog_client.hpp"
#include "http/jobs.hpp"
#include "http/view_body.hpp"
#include "roles/publisher/outlook.hpp"
#include "users/registry.hpp"

namespace comove::http {

/// The list views in the catalog, who may see them, and the requests under /v1/views.
class Views {
 public:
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
  void when_current(std::function<void(bool is_current)> next) {
    jobs().when_current(std::move(next));
  }

  /// We have every change that was made before this. It stays recent while it is asked for often.
  Instant known_at();

  /// What the caller means by a name or an id. Empty if it may not read that, or its history.
  std::optional<Found> find(const users::Caller& who, std::string_view name) const;

  /// The publisher knows the settings. Throws Error for a bad request.
  void list(const Target& target, const users::Caller& who, const Respond& respond);
  void handle(const Request& request, std::string_view name, const Asker& asker);

 private:
  /// It links to the gateways, at the first request that needs them.
  Jobs& jobs();
  void answer_when_current(const users::Caller& who, const Respond& respond,
                           std::function<Response()> make);
  Response describe(const users::Caller& who, const wire::ListView& list,
                    const wire::CatalogEntry& entry, Status status = Status::ok) const;
  const wire::CatalogEntry* entry_of(const std::string& id) const;

  Jobs::Step put(const Call& call, const ViewBody& body);
  Jobs::Step drop(const Call& call);

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  const publisher::Outlook& publisher_;
  users::Registry& registry_;
  /// By id.
  std::map<std::string, lists::Definition, std::less<>> views_;
  lists::Census census_;
  std::optional<CatalogClient> catalog_;
  std::optional<Jobs> jobs_;
  Instant confirming_since_;
  std::deque<Handle> confirmations_;
};

/// For a request that cannot be decided without the log.
Response starting();

}  // namespace comove::http
