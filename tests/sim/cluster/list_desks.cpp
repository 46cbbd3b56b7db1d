#include "sim/cluster/list_desks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "admission/list_admission.hpp"
#include "roles/judge/lists/list_host.hpp"
#include "roles/judge/lists/placed_views.hpp"

namespace comove::sim {
namespace {

struct LoneHost {
  LoneHost(Env& env, const Cluster& cluster, const std::string& name)
      : spec{.name = name, .role = RoleKind::kJudge, .address = {name, 1}},
        host(env, cluster, spec) {}

  NodeSpec spec;
  ListHost host;
};

wire::ListView draw_list(Random& random, const std::string& name) {
  wire::ListView list;
  wire::View& view = *list.mutable_view();
  view.set_name(name);
  view.set_threshold_e4(random.chance(0.5) ? 0 : 4000);
  view.set_market_neutral(random.chance(0.3));
  view.set_robust(random.chance(0.2));
  view.set_horizon(random.chance(0.2) ? 2 : 0);
  view.set_window(random.chance(0.2) ? 9 : 0);
  list.add_symbols("UNKNOWN");
  for (int instrument = 0; instrument < kInstruments; ++instrument) {
    if (random.chance(0.6)) list.add_symbols(fmt::format("S{}", instrument));
  }
  return list;
}

}  // namespace

ListDesks::Desk::Desk(Env& env, const Cluster& cluster, ListHistory& seen)
    : catalog(env, cluster, "desk", {""}, {}),
      follower(env, cluster, "desk",
               {.on_result = [&seen](const auto& it) { seen.delivered[it.view()].push_back(it); },
                .on_rewind = [&seen] { seen.delivered.clear(); },
                .judges_age = false},
               64),
      archive(env, cluster, "desk") {}

ListDesks::ListDesks(Scenario& scenario) : scenario_(scenario), hosts_{"desk"} {
  scenario.world.machine("desk").boot([this](Env& env) {
    auto desk = std::make_shared<Desk>(env, scenario_.deployment.cluster(), seen);
    desk_ = desk.get();
    return desk;
  });
}

ListDesks::~ListDesks() {
  for (const std::string& host : hosts_) scenario_.world.machine(host).kill();
}

void ListDesks::add_judge(const std::string& host) {
  hosts_.push_back(host);
  scenario_.world.machine(host).boot([this, host](Env& env) {
    return std::make_shared<LoneHost>(env, scenario_.deployment.cluster(), host);
  });
}

bool ListDesks::define(const std::string& view, bool is_large) {
  scenario_.world.run_until([this] { return desk_->catalog.has_copy(); }, 10s);
  seen.read.try_emplace(view);
  wire::ListView list = draw_list(scenario_.world.random(), view);
  auto change = std::get<wire::CatalogChange>(
      lists::admit(list, catalog(), scenario_.plan.settings, scenario_.world.true_time()));
  if (is_large && !change.writes().empty() && list.ParseFromString(change.writes(0).value())) {
    list.set_cost_us(PlacedViews::kLargeCost / 1us + 1);
    change.mutable_writes(0)->set_value(list.SerializeAsString());
  }
  return make(std::move(change));
}

bool ListDesks::drop(const std::string& view) { return make(lists::drop(view, catalog())); }

bool ListDesks::make(wire::CatalogChange change) {
  std::optional<wire::CatalogOutcome> outcome;
  const Handle trying =
      desk_->catalog.change(std::move(change), [&](const auto& it) { outcome = it; });
  scenario_.world.run_until([&] { return outcome.has_value(); }, 30s);
  return outcome && outcome->verdict() == wire::CatalogOutcome::MADE;
}

std::vector<std::string> ListDesks::judges_of(const std::string& view) const {
  const wire::CatalogEntry* entry = catalog().find(lists::kPlacePrefix + view);
  wire::ListPlace place;
  if (entry == nullptr || !place.ParseFromString(entry->value())) return {};
  return {place.judges().begin(), place.judges().end()};
}

bool ListDesks::have_reached(Version version) const {
  return std::ranges::all_of(catalog().starting_with(lists::kViewPrefix), [&](const auto& entry) {
    const lists::Definition list = lists::definition_in(&entry.second);
    const auto had = seen.delivered.find(list->view().name());
    return had != seen.delivered.end() && had->second.back().definition() == list->definition() &&
           had->second.back().version() >= count(version);
  });
}

void ListDesks::finish() {
  for (auto& [view, results] : seen.read) {
    results = query<wire::Result>([&name = view](Archive& archive, auto each, auto done) {
      return archive.results(name, {}, Version::max(), each, done);
    });
  }
  scenario_.world.machine("desk").kill();
}

}  // namespace comove::sim
