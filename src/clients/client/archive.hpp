#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "comove/record.pb.h"
#include "runtime/env.hpp"
#include "runtime/gateway_dialers.hpp"

namespace comove {

/// Reads the committed log, a page at a time, from any gateway that is up to date. It asks the
/// leader last, whose thread is the busiest, unless no other can answer.
///
/// A query calls its item handler for each item in order, and then `done` once. If a gateway fails
/// it goes on at another, and it fails itself when none has answered for `patience`. Dropping its
/// handle cancels it, also from inside a handler. A handler that throws Error ends the query with
/// that error. Ranges are inclusive, and leave out only what no gateway is known to keep. Drop
/// the handles before the archive.
///
/// A query never joins two histories: it fails if the log loses its end meanwhile, as by a restore.
class Archive {
 public:
  using Done = std::function<void(const std::optional<Error>& error)>;
  template <typename Item>
  using Each = std::function<void(Item& item)>;

  /// Which results its queries give: the whole ones, or also those that lack their graph.
  enum class Results { kWhole, kGroupsFirst };
  static constexpr Duration kPatience = 5s;

  Archive(Env& env, const Cluster& cluster, std::string_view name, Duration patience = kPatience,
          Results results = Results::kWhole);

  /// From now on a query does not wait, and then fail, for a gateway that alone keeps its start.
  void do_without_absent_gateways() { waits_for_keepers_ = false; }

  /// The settings, the newest version, the extent of the log and its table of symbols.
  [[nodiscard]] Handle summary(Each<wire::Summary> each, Done done, bool last_prices = false,
                               std::string_view line = {});

  /// The feed lines that belong to the log, in order.
  [[nodiscard]] Handle lines(Each<std::string> each, Done done);

  /// Later queries fail if the log no longer has all that it had at `summary`.
  void keep_to(const wire::Summary& summary) { kept_to_ = summary.place(); }

  /// With `all_symbols`, the first step lists the holder of every slot in new_symbols, so that a
  /// window can start from it. So does any that follows steps which the log no longer has. A
  /// version's windows need the steps from its reaches_from on.
  [[nodiscard]] Handle steps(Version from, Version to, Each<wire::Step> each, Done done,
                             bool all_symbols = true);

  [[nodiscard]] Handle results(std::string_view view, Version from, Version to,
                               Each<wire::Result> each, Done done);

  /// The oldest step or result at or after `version`, if there is one.
  [[nodiscard]] Handle first_step(Version version, Each<wire::Step> each, Done done);
  [[nodiscard]] Handle first_result(std::string_view view, Version version, Each<wire::Result> each,
                                    Done done);

  /// The newest result at or before `version`, if there is one.
  [[nodiscard]] Handle newest_result(std::string_view view, Version version,
                                     Each<wire::Result> each, Done done);

  /// The serialized ListView that a result of the list view `view` names, if the log still has it.
  [[nodiscard]] Handle definition(std::string_view view, std::uint64_t id, Each<std::string> each,
                                  Done done);

  /// One result without groups, whose `gaps` and `follows` explain why the list view has none from
  /// its last until that `version`, which may be 0. Its `definition` is the view's newest, or 0.
  [[nodiscard]] Handle ending(std::string_view view, Each<wire::Result> each, Done done);

  /// What was read before this last grew may no longer be in the log.
  std::uint64_t changes_of_history();

  /// As GatewayDialers::history().
  std::string history() const { return gateways_.history(); }

  /// Whether it has the token that list views need.
  bool reads_lists() const { return is_node_; }

  /// Where the records of a query start. It comes with their first page, so it is true of them even
  /// if retention is moving the start of the log.
  struct RecordsStart {
    /// False if earlier ones are gone.
    bool is_whole = true;
    /// Those were lost, and not dropped by retention.
    bool is_start_lost = false;
    /// They go on after entries that the log has lost, or that limits had dropped while the gateway
    /// that has the earlier ones was away.
    bool is_after_loss = false;
    /// They go on after entries that are damaged on every gateway that has them.
    bool is_after_damage = false;
    /// The last version that was sealed before them, or 0.
    Version sealed;
    /// If asked for, the table that the oldest quotes refer to.
    std::vector<std::string> symbols;

    /// Tells a user what is gone, if they are not whole.
    std::string describe_dropped() const;
  };

  /// Every record up to the end of `summary` whose quotes are retained, in log order. LogStepper
  /// turns them into steps. `on_start`, if given, is called first. With `with_symbols`, it is
  /// called again wherever the log has lost entries or no gateway has them sound, and the query
  /// fails if names are lost too. If it fails because a gateway no longer has records that were
  /// still to be read, `on_overtaken`, if given, is called with the reason in place of `done`.
  [[nodiscard]] Handle records(const wire::Summary& summary, Each<wire::Record> each, Done done,
                               Each<RecordsStart> on_start = nullptr, bool with_symbols = false,
                               Done on_overtaken = nullptr, std::int64_t from = 0);

  /// A `from` for records(), shortly before the first quote that counts for `version` or a later
  /// one.
  [[nodiscard]] Handle position(Version version, Each<const std::int64_t> each, Done done);

  /// The changes to the catalog that history still has, cut down to their part of the audit trail.
  [[nodiscard]] Handle catalog_changes(Each<wire::Record> each, Done done);

  /// For a node: the changes of those revisions, which rise, cut down to the keys beside them.
  [[nodiscard]] Handle catalog_entries(
      const std::vector<std::pair<std::uint64_t, std::string>>& places, Each<wire::Record> each,
      Done done);

  /// For a node: what that gateway keeps beside its log, without the bytes. No record comes if it
  /// does not answer.
  [[nodiscard]] Handle carried_attachments(std::string_view gateway, Each<wire::Record> each,
                                           Done done);

 private:
  struct Request;

  Dialer::Handlers handlers_for(std::size_t gateway);
  Handle start(wire::Query query, std::function<void(wire::Page&, Request&)> unpack, Done done,
               Done on_overtaken = nullptr);
  Handle start_steps(wire::Query query, Each<wire::Step> each, Done done);
  Handle start_changes(wire::Query query, Each<wire::Record> each, Done done);
  Handle start_results(wire::Query query, Each<wire::Result> each, Done done);
  void ask_for_page(Request& request);
  void ask(Request& request);
  std::size_t next_gateway(Request& request) const;
  void move_on(Request& request);
  void note_leader(const wire::Page& page);
  void receive(std::size_t gateway, wire::Page& page);
  void decide(Request& request);
  void take(Request& request, wire::Page page);
  static void finish(Request& request, const std::optional<Error>& error);

  Env& env_;
  Duration patience_;
  Results results_;
  bool is_node_;
  GatewayDialers gateways_;
  /// As GatewayDialers::history(), when it was last looked at.
  std::string history_;
  std::uint64_t changes_of_history_ = 0;
  std::size_t preferred_;
  /// As the last page said that named one.
  std::optional<std::size_t> leader_;
  wire::LogPlace kept_to_;
  bool waits_for_keepers_ = true;
  std::uint64_t next_id_ = 1;
  std::map<std::uint64_t, std::weak_ptr<Request>> requests_;
  std::string last_failure_ = "no gateway has answered";
};

}  // namespace comove
