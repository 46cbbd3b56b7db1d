#pragma once

#include "catalog/archive_key.hpp"
#include "client/catalog_client.hpp"
#include "log/archive/verification.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {

inline constexpr std::array kGateways{"g1", "g2", "g3"};
/// Long enough for a segment to be closed by its age, and sealed.
inline constexpr Duration kSegmentTime = 11min;

/// A step a minute and a quote every five seconds, with an operator who follows the archive.
struct Archived {
  explicit Archived(std::uint64_t seed, std::uint64_t quote_bytes = 0,
                    std::uint32_t format = wire::own_formats().newest)
      : rig(seed,
            [&](Cluster& cluster) {
              cluster.settings.set_step_s(60);
              cluster.settings.set_window(3);
              cluster.settings.set_min_moves(1);
              cluster.settings.set_list_reach(0);
              cluster.tuning.election_timeout = 1500ms;
              cluster.tuning.retention_quote_bytes = quote_bytes;
              cluster.formats.newest = format;
            }),
        producer(rig.produce("a", {})),
        watcher(rig.watch("watcher")),
        catalog(rig.start<CatalogClient>(
            "operator", rig.world.machine("operator"), rig.cluster, "operator",
            std::vector<std::string>{std::string(kArchiveKey), "book/"},
            CatalogClient::OnChange{})) {
    rig.world.run_for(1s);
    producer.ticker = producer.env.every(5s, [this] {
      if (producer.quoting) producer.send(producer.env.wall_clock());
    });
  }

  void start(Duration quotes = {}, Duration history = {}) {
    wire::ArchiveState first;
    wire::ArchivePlan& plan = *first.mutable_plan();
    plan.set_url(url);
    plan.set_second_url(second_url);
    plan.set_folder("main");
    plan.set_period_s(30);
    plan.set_local_s(120);
    plan.set_quotes_s(quotes / 1s);
    plan.set_history_s(history / 1s);
    write(first.SerializeAsString());
  }

  /// An empty state switches the archive off.
  void write(const std::string& encoded) {
    wire::CatalogChange change = change_of_archive(catalog.copy(), encoded);
    change.clear_conditions();
    change.mutable_writes(0)->set_removed(encoded.empty());
    bool is_made = false;
    const Handle changing = catalog.change(change, [&](const wire::CatalogOutcome& outcome) {
      is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
    });
    EXPECT_TRUE(rig.world.run_until([&] { return is_made; }, 10s));
  }

  wire::ArchiveState state() const {
    wire::ArchiveState found;
    if (const auto* entry = catalog.copy().find(kArchiveKey)) found.ParseFromString(entry->value());
    return found;
  }

  sim::Machine& machine(const std::string& name) { return rig.world.machine(name); }
  wire::NodeStatus status(const std::string& name) {
    return rig.gateways.at(name).lock()->reception.status();
  }
  bool await_ready() {
    const auto is_ready = [&](const char* name) { return status(name).ready(); };
    return rig.world.run_until([&] { return std::ranges::all_of(kGateways, is_ready); }, 1min);
  }
  log::Index base_of(const std::string& name) {
    const auto segments = log::list_segments(machine(name).sim_disk());
    return segments.empty() ? log::kOrigin.index : segments.front().after.index;
  }
  void wipe(const std::string& name) {
    machine(name).kill();
    machine(name).sim_disk().restore({});
  }
  /// Those of one kind, the oldest first.
  std::vector<std::string> objects(std::string_view kind) const {
    std::vector<std::string> names;
    for (const auto& [name, content] : rig.store->objects) {
      if (name.ends_with(kind)) names.push_back(name);
    }
    return names;
  }

  /// The checker: whatever a gateway has deleted is sound in each place, unless it has expired.
  std::vector<std::string> breaches() {
    const sim::ObjectStore::Faults faults = std::exchange(rig.store->faults, {});
    const wire::ArchiveState logged = state();
    const log::Index deleted = std::max({base_of("g1"), base_of("g2"), base_of("g3")});
    std::vector<std::string> found;
    if (deleted > std::max(logged.last(), log::kOrigin.index)) found.emplace_back("not archived");
    // The tree is read from the first place, unless that is known to lag.
    archive::Blobs blobs({archive::without_lagging({rig.store, rig.second_store}, logged).front()});
    const auto check = [&](const wire::ArchiveRun& leaf) {
      for (const archive::Listed& object : archive::list_objects(leaf, logged)) {
        const bool is_sound =
            object.read(*rig.store) && (second_url.empty() || object.read(*rig.second_store));
        if (leaf.first() <= deleted && !is_sound) found.push_back(object.name);
      }
      return leaf.last() < deleted;
    };
    if (logged.has_root()) {
      archive::walk(blobs, logged.root(), archive::reaching(logged.first_marked()), check);
    }
    rig.store->faults = faults;
    return found;
  }

  std::optional<std::vector<wire::Step>> steps() {
    return rig.query<wire::Step>([](Archive& log, auto each, auto done) {
      return log.steps({}, Version::max(), each, done);
    });
  }

  /// The log gives at least the first `at_least` steps and results that were sent live.
  void expect_history(const std::vector<wire::Step>& live_steps,
                      const std::vector<wire::Result>& live_results, std::size_t at_least) {
    const auto expect_start = [&](const auto& stored, const auto& live) {
      ASSERT_GE(std::min(stored.size(), live.size()), at_least);
      for (std::size_t i = 0; i < at_least; ++i) {
        EXPECT_EQ(stored[i].SerializeAsString(), live[i].SerializeAsString()) << i;
      }
    };
    expect_start(steps().value(), live_steps);
    const auto results = rig.query<wire::Result>([](Archive& log, auto each, auto done) {
      return log.results("default", {}, Version::max(), each, done);
    });
    expect_start(results.value(), live_results);
  }

  /// What `verify` finds missing or damaged.
  static std::vector<std::string> damage_in(const std::shared_ptr<ObjectStore>& place,
                                            const std::shared_ptr<ObjectStore>& source = nullptr) {
    std::vector<std::string> names;
    for (const auto& damage : archive::verify(place, "main", source).tally.damaged) {
      names.push_back(damage.object());
    }
    return names;
  }

  /// Empties the gateways' caches.
  void restart() {
    for (const char* name : kGateways) {
      machine(name).kill();
      machine(name).reboot();
      EXPECT_TRUE(await_ready());
    }
  }

  /// The places that start() gives.
  std::string url = "https://bucket";
  std::string second_url;
  Rig rig;
  Producer& producer;
  Watcher& watcher;
  CatalogClient& catalog;
};

}  // namespace comove
