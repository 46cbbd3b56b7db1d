#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "catalog/active_format.hpp"
#include "history/history.hpp"
#include "http/jobs.hpp"
#include "http/routes.hpp"
#include "risk/books/trades_body.hpp"
#include "risk/delivery/inbox.hpp"
#include "risk/gains/listed_symbols.hpp"
#include "risk/json.hpp"
#include "risk/service.hpp"

namespace comove::http {

/// The requests about books, exposure, rules, alerts and destinations. See
/// docs/books-and-alerts.md.
class RiskApi {
 public:
  RiskApi(Env& env, const Cluster& cluster, const NodeSpec& spec,
          const publisher::Outlook& publisher, users::Registry& registry,
          history::History& history);

  /// Returns false if the route is none of ours. Both throw Error for a bad request.
  bool handle(Route route, const Request& request, const Target& target, const Asker& asker);
  void exposure(const Target& target, const history::Subject& subject, Version version,
                std::uint64_t group, const Asker& asker, const history::Reply& reply);
  void pnl(const Target& target, const history::Subject& subject, const Asker& asker,
           const history::Reply& reply);

  risk::Service& service() { return service_; }

 private:
  using Step = Jobs::Step;

  /// It waits until the settings are known.
  Jobs::Attempt when_ready(Jobs::Attempt attempt);
  void read(const Asker& asker, Jobs::Attempt attempt) {
    jobs_.read(asker, when_ready(std::move(attempt)));
  }
  void change(const Asker& asker, const Call& call, Jobs::Attempt attempt) {
    jobs_.change(asker, call, when_ready(std::move(attempt)));
  }
  const Catalog& catalog() { return service_.catalog().copy(); }
  /// Whether an answer that tells of unmatched symbols must wait for instruments().
  bool awaits_instruments() { return listed_.is_coming() || service_.market().will_fill(); }
  risk::Instruments instruments() { return listed_.with(service_.market().newest()); }
  std::uint32_t format() { return active_format(catalog()); }
  /// Removes the call's entry, and another that goes with it. `revision` is the thing's, if that is
  /// not its entry's.
  Step remove(const Call& call, const std::string& other, std::uint64_t revision = 0);

  void handle_book(const Request& request, const Target& target, const Call& call,
                   const Asker& asker);
  void list_books(const Target& target, const Asker& asker);
  Step get_book(const Call& call, Version version);
  /// It needs no positions, so a book that has lost them can still be replaced or dropped.
  Step get_revision(const Call& call);
  Step change_book(const Call& call, const risk::BookBody& body, bool is_patch);
  Step drop_book(const Call& call);
  bool is_traded_after(const std::string& id, std::uint64_t revision);
  /// Keeps trades from starving the commit, and it from undoing later ones. `set` are the positions
  /// that it sets, or null if it sets all.
  void order_among_trades(const Call& call, const risk::Values* set, bool changes_access,
                          Jobs::Commit& commit);
  boost::json::object describe(const users::Caller& who, const risk::BookHead& head,
                               const risk::Positions& positions, const users::Thing& thing);
  /// Calls `then` with the revisions that applied at `version`, of the books that existed then and
  /// pass `filter`, and with a list of those whose positions the log no longer has. `each` gets
  /// them first, a few at a time, with other work in between.
  void gather(const Asker& asker, Version version,
              const std::function<bool(const risk::BookHead&)>& filter,
              const std::function<Step(std::vector<risk::RevisionPtr>, boost::json::array)>& then,
              const std::function<void(const risk::RevisionPtr&)>& each = {});

  void handle_trades(const Request& request, const Asker& asker);
  Step trade(const Call& call, const risk::TradesBody& body);
  /// As order_among_trades(), for the commit of a batch.
  void order_among_others(const Call& call, const std::shared_ptr<const wire::Trades>& trades,
                          Jobs::Commit& commit);
  /// Makes the trades in one book ready to be stored, or else returns what to do instead.
  std::optional<Step> prepare(const Call& call, const risk::HeadPtr& head,
                              wire::Trades::OfBook& trades);
  /// The same, for the book's limits. It gives the trades their `room`.
  std::optional<Step> make_sure_of_room(const risk::HeadPtr& head, wire::Trades::OfBook& trades);
  /// Whether they would undo anything later than that revision.
  bool undoes(const wire::Trades::OfBook& trades, std::uint64_t revision);
  /// Whether a leader finds them late, if they have seen only that revision.
  bool clashes(const wire::Trades::OfBook& trades, std::uint64_t revision);

  struct GainRequest;
  Step answer_gains(const std::shared_ptr<GainRequest>& request, const history::Reply& reply);
  std::optional<Jobs::Step> choose_books(GainRequest& request);
  /// Returns false while the view's groups are being read.
  bool find_groups(GainRequest& request);

  void handle_rule(const Request& request, const Call& call, const Asker& asker);
  Step list_rules(const users::Caller& who);
  Step put_rule(const Call& call, wire::Rule rule);
  /// Gives the rule the ids of its view and book, unless it names what the caller cannot have.
  std::optional<Response> resolve(const users::Caller& who, wire::Rule& rule);

  void list_alerts(const Target& target, const Asker& asker);
  void handle_inbox(const Request& request, const Target& target, const Asker& asker);

  void handle_destination(const Request& request, const Call& call, const Asker& asker);
  /// The one of that key, or else all.
  Step get_destinations(const users::Caller& who, const std::string& key);
  Step put_destination(const Call& call, wire::Destination destination);

  Env& env_;
  const publisher::Outlook& publisher_;
  users::Registry& registry_;
  history::History& history_;
  risk::Service service_;
  risk::ListedSymbols listed_;
  risk::Inbox::Memo inbox_memo_;
  /// What the batches of that pool of `jobs_` set.
  risk::TradedBooks pooled_;
  std::uint64_t pool_number_ = 0;
  Jobs jobs_;
};

}  // namespace comove::http
