#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roles/gateway/leader.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"
#include "wire/log_identity.hpp"

namespace comove {

/// Ends the `site` in the Hello of a drill. It is in no site's name, so older gateways refuse it
/// too.
inline constexpr std::string_view kDrillMark = " drill";

/// The conversations of a gateway of the main log with the gateways of sites. Each of those sends
/// the same parts, and the Leader stores the first copy. Receipts come from the committed ledger.
///
/// A site needs no entry in this gateway's cluster file, so one can be added at any time.
class SiteService {
 public:
  /// Further connections are refused. A gateway that dials again may briefly have two.
  static constexpr std::size_t kMaxCallers = 256;

  SiteService(Env& env, const Ledger& committed) : env_(env), committed_(committed) {}

  /// Unless this log `is_drill`, it refuses a site that is one.
  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello, bool is_drill);

  /// Tells the sites. `leader` is null unless this gateway leads.
  void set_leader(Leader* leader, std::uint64_t term);

  /// Takes each split as it is committed. Sites get those that a person gave, since they keep their
  /// quotes when this log is restored.
  void offer(const wire::Split& split);

  /// Pauses or resumes each caller as the leader has room, and sends it a receipt if there is news.
  /// Tells the leader of sites that are out of reach. Call it at least every few hundredths of a
  /// second.
  void attend();

 private:
  struct News {
    std::int64_t number = 0;
    std::uint64_t settings_serial = 0;
    Sealer::Elsewhere others;
    wire::LogIdentity log = 0;
    std::vector<std::string> lost_lines;
    std::uint32_t format = 0;
    bool operator==(const News&) const = default;
  };
  struct Caller {
    std::unique_ptr<Link> link;
    Leader::Session session;                   ///< Only its line is set.
    std::optional<News> told;                  ///< In its last receipt of this leadership.
    std::optional<std::uint64_t> told_claims;  ///< The same for the ledger's serial of claims.
    bool came_while_gone = false;              ///< And the site has not been taken back since.
    bool paused = false;
    Instant heard_at;
    /// Set from a part to the next turn of the loop, so that a backlog does not hold up the log.
    Handle resting;
  };

  void receive(Caller& caller, const wire::SiteMessage& message);
  void tell_claims(Caller& caller);
  void tell_splits(Link& link) const;
  void drop(std::list<Caller>::iterator caller);
  bool is_silent(const Caller& caller) const;
  void check_reach(const std::string& line);
  void acknowledge(Caller& caller);

  Env& env_;
  const Ledger& committed_;
  Leader* leader_ = nullptr;
  std::uint64_t term_ = 0;
  std::list<Caller> callers_;
};

}  // namespace comove
