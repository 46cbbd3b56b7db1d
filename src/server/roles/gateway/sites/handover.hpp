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

/// Lets a line's cursor follow it from one log to another. Before a new run starts, a site asks the
/// main log, unless that has said that it does not know the line, and the main log asks the sites
/// that have had the line. A log that has a cursor ends its own run of the line, and answers once
/// that is committed, so the cursor is its last.
///
/// A log that does not answer is not waited for long: sites go on while they are cut off. Other
/// logs are known by the lines that stand for them, and the main log by empty text.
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

  /// On the main log: what to tell that site.
  wire::KnownLines known_beside(const std::string& site_line) const;

  /// Takes a question, an answer or known lines. Throws Error if it is invalid.
  void take(const std::string& log, const wire::SiteMessage& message);

 private:
  struct Inquiry {
    Instant since;
    Instant asked_at;
    std::set<std::string> awaited;
    wire::LineMark newest;
  };

  std::optional<wire::LineMark> gather(const wire::LineMark& question,
                                       const std::optional<std::string>& asker);
  std::set<std::string> logs_to_ask(const std::string& line,
                                    const std::optional<std::string>& asker) const;
  std::optional<wire::LineMark> release(const wire::LineMark& question);

  Env& env_;
  const Ledger& committed_;
  bool is_site_;
  Handlers handlers_;
  Leader* leader_ = nullptr;
  std::optional<wire::KnownLines> known_;  ///< At a site, once the main log has said.
  std::map<std::pair<std::string, std::uint64_t>, Inquiry> inquiries_;  ///< By line and run.
};

}  // namespace comove
