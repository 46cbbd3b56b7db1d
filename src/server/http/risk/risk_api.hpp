#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "history/history.hpp"
#include "http/risk/jobs.hpp"
#include "http/routes.hpp"
#include "risk/json.hpp"
#include "risk/service.hpp"

namespace comove::http {

/// The requests about books, exposure, rules, alerts and destinations. See
/// docs/books-and-alerts.md.
class RiskApi {
 public:
  RiskApi(Env& env, const Cluster& cluster, const NodeSpec& spec, users::Registry& registry,
          history::History& history);

  /// Returns false if the route is none of ours. Both throw Error for a bad request.
  bool handle(Route route, const Request& request, const Target& target, const Asker& asker);
  void exposure(const Target& target, const history::Subject& subject, Version version,
                std::uint64_t group, const Asker& asker, const history::Reply& reply);

  risk::Service::Status status() { return service_.status(); }

 private:
  using Step = Jobs::Step;

  /// A request about one book, rule or destination.
  struct Call {
    users::Caller who;
    /// As the request has it, and then the thing's id and key.
    std::string name;
    std::string id;
    std::string key;
    Preconditions preconditions;

    bool is_own() const { return id == own_id(who, documents::name_of(name)); }
  };

  /// Runs `attempt` once the settings are known.
  void start(const Asker& asker, std::function<Step()> attempt, const Call* change = nullptr,
             std::size_t body_bytes = 0);
  const Catalog& catalog() { return service_.catalog().copy(); }
  /// Removes the call's entry, which is there, and the other key if one is given.
  Step remove(std::string_view kind, const Call& call, const std::string& other = {});

  void handle_book(const Request& request, const Target& target, const Call& call,
                   const Asker& asker);
  void list_books(const Target& target, const Asker& asker);
  Step get_book(const Call& call, Version version);
  /// It needs no positions, so a book that has lost them can still be replaced or dropped.
  Step get_revision(const Call& call);
  Step change_book(const Call& call, const risk::BookBody& body, bool is_patch);
  Step delete_book(const Call& call);
  boost::json::object describe(const users::Caller& who, const risk::BookHead& head,
                               const risk::Positions& positions, const users::Thing& thing);
  /// Calls `then` with the revisions that applied at `version`, of the books that pass `filter`,
  /// and with a list of those whose positions the log no longer has.
  void gather(const Asker& asker, Version version,
              const std::function<bool(const risk::BookHead&)>& filter,
              const std::function<Step(std::vector<risk::RevisionPtr>, boost::json::array)>& then);

  void handle_rule(const Request& request, const Call& call, const Asker& asker);
  Step list_rules(const users::Caller& who);
  Step put_rule(const Call& call, wire::Rule rule);
  /// Gives the rule the ids of its view and book, unless it names what the caller cannot have.
  std::optional<Response> resolve(const users::Caller& who, wire::Rule& rule);
  Step list_alerts(const users::Caller& who, std::optional<std::int64_t> after, std::size_t limit);

  void handle_destination(const Request& request, const Call& call, const Asker& asker);
  /// The one of that key, or else all.
  Step get_destinations(const users::Caller& who, const std::string& key);
  Step put_destination(const Call& call, wire::Destination destination);

  history::History& history_;
  risk::Service service_;
  Jobs jobs_;
};

/// `kind` is such as "book".
Response no_such(std::string_view kind, std::string_view name);

}  // namespace comove::http
