#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "comove/site.pb.h"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Sets the `has_cursor`, `twin_run` and `started_ns` of one of the ledger's lines.
void describe_claim(const Ledger& ledger, const wire::LineState& line, wire::SiteLine& claim);

/// Lets a line's cursor follow it from one log to another. Before a new run starts, a site asks the
/// main log, unless that has said that it does not know the line, and the main log asks the sites
/// that have had the line. A log that is asked ends its own run of the line, and answers once
/// that is committed, so its cursor is the last.
///
/// A log that does not answer is waited for as long as it takes if it was last known to have what
/// the run needs, and the log that held the line last has not answered. Otherwise it is not waited
/// for long: sites go on while they are cut off. Other logs are known by the lines that stand for
/// them, and the main log by empty text.
class Handover {
 public:
  struct Handlers {
    /// Returns whether that log is in reach.
    std::function<bool(const std::string& log, const wire::SiteMessage&)> send;
    /// admit() may have become ready.
    std::function<void()> on_answer;
  };

  Handover(Env& env, const Ledger& committed, bool is_site, Handlers handlers)
      : env_(env), committed_(committed), is_site_(is_site), handlers_(std::move(handlers)) {}

  /// `leader` is null unless this gateway leads.
  void set_leader(Leader* leader);

  /// What other logs have stored of the line. Call it again, on the leader, until it has a value.
  std::optional<wire::LineMark> admit(const wire::OpenLine& request);

  /// Why admit() has long had no value for the request, or empty text.
  std::string obstacle(const wire::OpenLine& request) const;

  /// On the main log: what to tell that site.
  wire::KnownLines known_beside(const std::string& site_line) const;

  /// On the main log's leader, often: ends each run whose line has since started in another log. It
  /// was not asked then, or it has been restored.
  void end_older_runs();

  /// On a site that has the main log in reach, so that what it knows is current: logs that.
  void keep_claims();

  /// Takes any message but prices, pulses and receipts. Throws Error if it is invalid.
  void take(const std::string& log, const wire::SiteMessage& message);

 private:
  struct Inquiry {
    Instant since;
    Instant asked_at;
    std::set<std::string> awaited;
    wire::LineMark newest;
    std::optional<std::string> needed;  ///< A log that is overdue, and cannot be done without.
  };

  void take_question(const std::string& log, const wire::LineMark& question);
  void restore_lost_runs(const wire::KnownLines& recounted);
  void give_up_if_older(const wire::LineMark& overtaken);
  std::optional<wire::LineMark> gather(const wire::LineMark& question,
                                       const std::optional<std::string>& asker);
  std::uint32_t count_losses(const wire::LineMark& others) const;
  std::set<std::string> logs_to_ask(const std::string& line,
                                    const std::optional<std::string>& asker) const;
  bool holds(const std::string& name) const;
  bool has_claim(const std::string& log, const wire::LineMark& newest) const;
  std::optional<wire::LineMark> release(const wire::LineMark& question);

  Env& env_;
  const Ledger& committed_;
  bool is_site_;
  Handlers handlers_;
  Leader* leader_ = nullptr;
  std::optional<wire::KnownLines> known_;  ///< At a site, once the main log has said.
  bool is_known_kept_ = false;
  Instant compare_at_;
  std::map<std::pair<std::string, std::uint64_t>, Inquiry> inquiries_;  ///< By line and run.
};

}  // namespace comove
