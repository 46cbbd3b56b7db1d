#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <set>
#include <string>

#include "cluster/cluster.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/link.hpp"
#include "wire/format.hpp"

namespace comove {

/// Lets nothing pass between a gateway and a caller that cannot speak the log's active format.
/// Clients state no formats, since their protocol is the same in all.
class FormatGuard {
 public:
  /// The references outlive this, and this outlives the links that it has admitted.
  FormatGuard(const Ledger& committed, const Cluster& cluster)
      : committed_(committed), cluster_(cluster), own_(cluster.formats) {}

  /// Throws Error if this program is too old for a record or a checkpoint in that format.
  void require_readable(std::uint32_t format) const;

  /// Throws Error to refuse the caller. If an upgrade could leave it behind, `link` is replaced by
  /// one that refuses it from then on. `is_current` is whether the ledger has caught up.
  void admit(std::unique_ptr<Link>& link, const wire::Hello& hello, bool is_current);

  /// The callers that are connected now, and are too old for `format`.
  std::set<std::string> callers_without(std::uint32_t format) const;

 private:
  class OlderLink;
  struct Caller {
    std::string name;
    wire::Formats formats;
  };

  const Ledger& committed_;
  const Cluster& cluster_;
  wire::Formats own_;
  std::list<Caller> older_;
};

}  // namespace comove
