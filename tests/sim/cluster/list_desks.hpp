#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "client/catalog_client.hpp"
#include "client/list_follower.hpp"
#include "sim/cluster/list_audit.hpp"
#include "sim/cluster/scenario.hpp"

namespace comove::sim {

/// Users of list views beside a Scenario, on the host "desk", and further judges for their views.
class ListDesks {
 public:
  explicit ListDesks(Scenario& scenario);
  ~ListDesks();

  /// Starts a judge of list views that no cluster file lists.
  void add_judge(const std::string& host);

  /// Gives the view a random definition, or drops it. These run the world until the outcome is
  /// known, and return whether the change was made. A large one only has a large one's estimate.
  bool define(const std::string& view, bool is_large = false);
  bool drop(const std::string& view);

  void follow(const std::string& view) { desk_->follower.follow(view); }
  const Catalog& catalog() const { return desk_->catalog.copy(); }
  std::vector<std::string> judges_of(const std::string& view) const;

  /// Whether the follower has had a result of each followed view's present definition, for
  /// `version` or later.
  bool have_reached(Version version) const;

  /// The items of an archive query, which must succeed.
  template <typename Item>
  std::vector<Item> query(const auto& begin) {
    std::vector<Item> items;
    std::optional<bool> succeeded;
    const Handle handle = begin(
        desk_->archive, [&](Item& item) { items.push_back(item); },
        [&](const std::optional<Error>& error) { succeeded = !error; });
    scenario_.world.run_until([&] { return succeeded.has_value(); }, 30s);
    invariant(succeeded == true, "the log can be read");
    return items;
  }

  /// Reads the history of every view that was ever defined, and stops the clients.
  void finish();

  ListHistory seen;

 private:
  struct Desk {
    Desk(Env& env, const Cluster& cluster, ListHistory& seen);

    CatalogClient catalog;
    ListFollower follower;
    Archive archive;
  };

  bool make(wire::CatalogChange change);

  Scenario& scenario_;
  Desk* desk_ = nullptr;
  std::vector<std::string> hosts_;
};

}  // namespace comove::sim
