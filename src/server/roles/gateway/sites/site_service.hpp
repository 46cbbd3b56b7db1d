#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "roles/gateway/leader.hpp"
#include "roles/gateway/ledger.hpp"
#include "runtime/link.hpp"

namespace comove {

/// The conversations of a gateway of the main log with the gateways of sites. Each of those sends
/// the same parts, and the Leader stores the first copy. Receipts come from the committed ledger.
///
/// A site needs no entry in this gateway's cluster file, so one can be added at any time.
class SiteService {
 public:
  /// Further connections are refused. A gateway that dials again may briefly have two.
  static constexpr std::size_t kMaxCallers = 256;

  explicit SiteService(const Ledger& committed) : committed_(committed) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello);

  /// Tells the sites. `leader` is null unless this gateway leads.
  void set_leader(Leader* leader, std::uint64_t term);

  /// Pauses or resumes each caller, as the leader has room.
  void regulate();

  /// Sends a receipt to each caller whose site has moved, and to all if the settings have changed.
  void acknowledge();

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    Leader::Session session;  ///< Only its line is set.
    /// The number and the serial of the settings in its last receipt of this leadership.
    std::optional<std::pair<std::int64_t, std::uint64_t>> told;
    bool paused = false;
  };

  void receive(Caller& caller, const wire::SiteMessage& message);
  void drop(std::list<Caller>::iterator caller);
  void acknowledge(Caller& caller);

  const Ledger& committed_;
  Leader* leader_ = nullptr;
  std::uint64_t term_ = 0;
  std::list<Caller> callers_;
};

}  // namespace comove
