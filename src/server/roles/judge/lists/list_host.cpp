#include "roles/judge/lists/list_host.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "client/catalog_client.hpp"
#include "roles/judge/lists/placed_views.hpp"

namespace comove {

ListHost::ListHost(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      cluster_(cluster),
      self_(self),
      catalog_(
          std::make_unique<CatalogClient>(env, cluster, self.name,
                                          std::vector{lists::kViewPrefix, lists::kPlacePrefix,
                                                      lists::kFormerPrefix, lists::kJudgePrefix},
                                          std::bind_front(&ListHost::take, this))) {}

ListHost::~ListHost() = default;

void ListHost::take(const std::vector<std::string>& keys) {
  const Catalog& catalog = catalog_->copy();
  const wire::CatalogEntry* own = catalog.find(lists::kJudgePrefix + self_.name);
  wire::ListJudge seen;
  if (own != nullptr && seen.ParseFromString(own->value())) is_slow_ = seen.is_slow();
  env_.metrics().set("judge_slow", is_slow_ ? 1 : 0);

  std::set<std::string> names;
  for (const std::string& key : keys) {
    // A former definition is written together with its view.
    if (key.starts_with(lists::kFormerPrefix) || key.starts_with(lists::kJudgePrefix)) continue;
    names.insert(key.substr(key.find('/') + 1));
  }
  if (names.empty()) return;
  if (!views_) views_ = std::make_unique<PlacedViews>(env_, cluster_, self_);
  for (const std::string& name : names) {
    const wire::CatalogEntry* entry = catalog.find(lists::kPlacePrefix + name);
    wire::ListPlace place;
    const bool is_here = entry != nullptr && place.ParseFromString(entry->value()) &&
                         std::ranges::count(place.judges(), self_.name) > 0;
    if (!is_here && !views_->has(name)) continue;
    views_->update(name, lists::find_view(catalog, name), lists::find_formers(catalog, name),
                   place);
  }
}

void ListHost::leave(std::function<void()> done) {
  if (!views_ || cluster_.with_role(RoleKind::kJudge).size() == 1) return done();
  views_->leave();
  leaving_ = env_.every(5ms, [this, done = std::move(done)] {
    if (views_->has_views()) return;
    leaving_.reset();
    done();
  });
}

bool ListHost::is_ready() const { return catalog_->has_copy() && (!views_ || views_->is_ready()); }

Version ListHost::newest() const { return views_ ? views_->newest() : Version{}; }

void ListHost::describe(wire::NodeStatus& status) const {
  if (views_ && views_->size() > 0) {
    status.set_detail(fmt::format("{}; {} list views", status.detail(), views_->size()));
  }
  if (!is_slow_) return;
  if (status.ready()) status.set_state("slow");
  status.set_detail(status.detail() + "; other judges have had to answer its list views");
}

}  // namespace comove
