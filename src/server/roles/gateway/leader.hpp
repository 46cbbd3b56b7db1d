#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "roles/gateway/appender.hpp"
#include "roles/gateway/intake.hpp"
#include "roles/gateway/ledger.hpp"
#include "roles/gateway/sealer.hpp"
#include "roles/gateway/sites/line_marks.hpp"
#include "roles/gateway/sites/price_parts.hpp"
#include "roles/gateway/twins/twin_way.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The writing side of a gateway, for one leadership: it checks what is offered, and appends it.
///
/// It applies each record to its own copy of the ledger as it appends it, so that nothing waits
/// for a commit. That copy runs ahead of what is durable, so no promise is ever made from it.
class Leader {
 public:
  /// Producers are held back while the log has more than this to commit.
  static constexpr std::size_t kMaxPendingBytes = 8 << 20;

  /// One connection's hold on a line.
  struct Session {
    std::string line;
    std::uint64_t run = 0;
    Intake::Symbols symbols;
    std::optional<TwinWay> twin;
  };

  struct Handlers {
    /// may_send() may have become true.
    std::function<void()> on_room;
    /// A live step, here encoded, is about to be appended. It may never be committed.
    std::function<void(std::string_view)> on_seal;
  };

  /// Starts an empty log with the cluster's settings.
  Leader(Env& env, log::ReplicatedLog& log, const ClusterClock& clock, Ledger committed,
         const Cluster& cluster, Handlers handlers);

  /// Throws Error if the run is fenced or the request is invalid. A new run starts as
  /// `admission` says.
  Session open(const wire::OpenLine& request, const Admission& admission = {});

  /// These run ahead of what is committed.
  const Lines& lines() const { return ledger_.lines(); }

  /// Logs what is new in the batch. Returns the reason if its heartbeat was refused. Throws Error
  /// if the run is fenced or the batch is malformed. The clock must be known.
  std::optional<std::string> take(Session& session, const wire::Batch& batch);

  /// Whether a twin that was ahead of its line is now to open it again, as TwinWay::recall().
  bool recall(Session& session) const;

  /// The committed ledger has as much once every run that has started here is committed.
  std::uint64_t run_serial() const { return ledger_.run_serial(); }

  /// The connection that held the session is gone.
  void close(const Session& session);

  /// The quotes of the record that it appended at `index`, if it has kept them unpacked.
  std::optional<BatchQuotes> release_quotes(log::Index index) {
    return appender_.release_quotes(index);
  }

  /// Whether to read another batch from this line. A full book holds back the lines that are ahead,
  /// and not those that a seal waits for, unless runs have been starting one after another.
  bool may_send(const Session& session) const;

  /// Logs the result if it follows the last one of its view and, if it names a seal, that very
  /// seal. Otherwise it is ignored. The result gets its time and gaps.
  void propose(wire::Result& result);

  /// Logs the whole result if its version waits for its graph, and otherwise ignores the report.
  void propose(wire::GraphReport report);

  /// `settings` must be valid, and keep the step.
  void propose(const wire::Settings& settings);

  /// On the main log: logs a part of a site's prices, if it is the next. Throws Error if it is
  /// malformed, or cannot be stored now. The clock must be known.
  void take(const std::string& site_line, const wire::SitePrices& prices);
  /// On the main log: notes how a site's lines stand. Throws Error as the above.
  void take(const std::string& site_line, const wire::SitePulse& pulse);
  /// On the main log: the site is out of reach.
  void lose_site(const std::string& site_line) { sealer_.note_out_of_reach(site_line, env_.now()); }
  /// On the main log: how far the lines outside a site have come.
  Sealer::Elsewhere beside(const std::string& site_line) const;
  /// On a site: takes that from the main log.
  void note_elsewhere(const Sealer::Elsewhere& elsewhere);
  /// On a site: gives a line that it has forgotten a run without a producer, which is then missing.
  void restore_line(const std::string& line);
  /// On a site: gives up its hold on the line, unless that runs. Returns whether it logged that.
  bool release(const wire::LineHold& hold);
  /// On a site: how its lines stand. Empty while the clock is unknown.
  std::optional<wire::SitePulse> pulse() const;

  /// Seals what is due, and then appends what waited for that. Call it whenever the log has
  /// committed.
  void poll();

 private:
  void start_run(const wire::OpenLine& request, std::uint64_t run, const Admission& admission);
  void log_run(const wire::OpenLine& request, std::uint64_t run, std::uint64_t through,
               const Admission& admission = {}, bool releases = false);
  TwinWay join_twins(const wire::OpenLine& request, std::uint64_t run);
  Instant wait_for_twins(const wire::LineState& line, Version version, Instant passed_at);
  void name_doubted_twins(wire::Step& step) const;
  std::optional<std::string> take_from_twin(Session& session, const wire::LineState& line,
                                            const wire::Batch& batch);
  std::optional<std::string> take_unpacked(Session& session, const wire::LineState& line,
                                           const wire::Batch& batch, std::uint64_t first);
  std::optional<std::string> store(Session& session, const wire::LineState& line,
                                   const wire::Batch& batch, std::uint64_t first);
  void append_results(std::vector<wire::Record> records);
  void append_result(wire::Record& record);
  void apply_and_append(wire::Record& record);
  std::optional<Duration> seal_due_versions();
  void seal(const Sealer::Seal& seal, UnixNanos clock);
  /// These, and the public methods for sites, are in sites/leading.cpp and sites/handing_over.cpp.
  wire::OpenLine own_run(const std::string& line);
  void expect_sites();
  void settle_holds(const std::string& site_line, const wire::SitePulse& pulse, bool is_current);
  void give_up(const std::string& line);
  void store_from_site(const std::string& site_line, wire::SitePart part,
                       std::vector<std::string> names, std::vector<Quote> quotes);
  void pass_up(std::vector<PricePart> parts, const wire::Step& step);
  bool is_congested() const { return appender_.pending_bytes() > kMaxPendingBytes; }

  Env& env_;
  Appender appender_;
  const ClusterClock& clock_;
  Ledger ledger_;
  Intake intake_;
  Handlers handlers_;
  Sealer sealer_;
  std::map<std::string, std::shared_ptr<TwinGroup>> twins_;  ///< By line, for its present run.
  bool awaits_twin_ = false;
  /// The lines of the cluster file's sites, until the ledger has them.
  std::vector<std::string> expected_sites_;
  bool was_congested_ = false;
  /// The batch in hand. It is copied for the log, so that this memory stays in the cache.
  std::vector<Quote> quotes_;
  Handle timer_;
  Handle after_large_seal_;
};

}  // namespace comove
