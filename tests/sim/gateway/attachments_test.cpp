// Bulk that the catalog leaves in the log: books, and pages of alerts.
#include <boost/json/parse.hpp>
#include <set>

#include "risk/service.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// Gateways with a step of a minute, and one publisher's books and alerts.
struct Shop {
  explicit Shop(const Tuning& tuning = {})
      : rig(1, [&](Cluster& cluster) {
          cluster.settings.set_step_s(60);
          cluster.settings.set_window(2);
          cluster.settings.set_min_moves(1);
          cluster.tuning = tuning;
          cluster.tuning.election_timeout = 1500ms;
        }) {
    whole.nodes.push_back({.name = "publisher", .role = RoleKind::kPublisher});
    Producer& producer = rig.produce("a", {});
    restart();
    producer.ticker.reset();
  }

  void restart() {
    service = &rig.start<risk::Service>(
        "publisher", rig.world.machine("publisher"), whole, whole.nodes.back(), risk::Aliases{},
        [] {}, [this](const risk::Post& post, const std::stop_token&) { return take(post); });
    rig.world.run_for(3s);
  }

  risk::Reply take(const risk::Post& post) {
    if (is_pager_down) return {"down"};
    const boost::json::value body = boost::json::parse(post.body);
    for (const auto& alert : body.at("alerts").as_array()) paged.insert(alert.at("id").as_int64());
    return {};
  }

  void make(const wire::CatalogChange& change) {
    bool is_made = false;
    const Handle making =
        service->catalog().change(change, [&](const wire::CatalogOutcome& outcome) {
          is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
        });
    ASSERT_TRUE(rig.world.run_until([&] { return is_made; }, 6s));
  }

  void put_book(int positions) {
    risk::Values values;
    for (int number = 1; number <= positions; ++number) values[fmt::format("S{}", number)] = number;
    make(risk::draft_revision("alpha", {}, nullptr, nullptr, values, {}).change);
  }

  std::size_t positions() {
    risk::Books& books = service->books();
    const risk::HeadPtr head = books.heads().at("alpha");
    rig.world.run_until([&] { return books.fetch(head); }, 3s);
    const risk::RevisionPtr book = books.at(head).revision;
    return book ? book->positions.size() : 0;
  }

  /// Lets an hour pass with no publisher, and gives the age of the oldest step that is then kept.
  Duration wait_an_hour() {
    rig.world.machine("publisher").kill();
    rig.world.run_for(1h);
    const auto steps = rig.query<wire::Step>(
        [](Archive& archive, auto each, auto done) { return archive.first_step({}, each, done); });
    return rig.world.true_time() - to_version(steps.value().at(0).version());
  }

  bool is_pager_down = true;
  std::set<std::int64_t> paged;
  Rig rig;
  Cluster whole = rig.cluster;
  risk::Service* service = nullptr;
};

TEST(Attachments, AreInNoCheckpoint) {
  Shop shop;
  shop.put_book(20'000);
  shop.restart();
  EXPECT_EQ(shop.positions(), 20'000);
  EXPECT_LT(shop.service->catalog().copy().whole(std::array{std::string{}}).ByteSizeLong(), 1000);
}

TEST(Attachments, OutliveRetentionAndEveryDiskWithoutHoldingItUp) {
  Shop shop({.retention_bytes = 1});
  shop.put_book(5);
  EXPECT_LT(shop.wait_an_hour(), 40min);
  for (const char* gateway : {"g1", "g2", "g3"}) {
    sim::Machine& machine = shop.rig.world.machine(gateway);
    machine.kill();
    machine.sim_disk().restore({});
    machine.reboot();
    shop.rig.world.run_for(20s);
  }
  shop.restart();
  EXPECT_EQ(shop.positions(), 5);
}

TEST(Attachments, HoldNothingBackOnceTheirEntriesAreGone) {
  Shop shop({.retention_bytes = 1});
  shop.put_book(5);
  shop.rig.world.run_for(10s);
  wire::CatalogChange change;
  risk::add_write(change, "book/alpha", nullptr);
  shop.make(change);
  EXPECT_LT(shop.wait_an_hour(), 40min);
}

TEST(FormerBooks, ThatARuleHasYetToComeToAreNotReadFromTheLog) {
  for (const bool is_held : {true, false}) {
    Shop shop;
    shop.rig.produce("b", {.line = "b", .clock_stamped = true});
    shop.put_book(5);
    ASSERT_EQ(shop.positions(), 5);
    risk::Books& books = shop.service->books();
    const risk::HeadPtr first = books.head_of("alpha");
    risk::RevisionPtr held = is_held ? books.at(first).revision : nullptr;
    shop.rig.world.run_for(2min);
    const Version then = shop.service->catalog().sealed();
    shop.make(risk::draft_revision("alpha", {}, first.get(), nullptr, {{"NEW", 1}}, {}).change);
    shop.rig.world.run_for(1min);
    const risk::Books::Found found = books.at(books.head_of("alpha"), then);
    EXPECT_EQ(found.is_coming, !is_held);
    EXPECT_EQ(found.revision, held);
  }
}

TEST(AlertPages, TheOldestGoButForThoseThatADestinationHasYetToTake) {
  Shop shop;
  wire::Alerting alerting;
  wire::Destination destination;
  destination.set_url("pager");
  for (int batch = 0; batch < 20; ++batch) {
    std::vector<wire::Alert> alerts(3500);
    for (wire::Alert& each : alerts) {
      alerting.set_last_id(alerting.last_id() + 1);
      each.set_id(alerting.last_id());
      if (each.id() % 10 == 1) each.add_to("pager");
    }
    wire::CatalogChange change;
    shop.service->alerts().append(alerts, change);
    shop.make(change);
  }
  wire::CatalogChange change;
  risk::add_write(change, risk::kAlertingKey, &alerting);
  risk::add_write(change, "destination/pager", &destination);
  shop.make(change);

  const auto count_old = [&] {
    std::optional<risk::AlertLog::Alerts> old;
    for (int second = 0; second < 5; ++second) {
      shop.rig.world.run_for(1s);
      alerting = shop.service->alerting();
      old = shop.service->alerts().after(
          0, SIZE_MAX, [&](const auto& it) { return it.id() <= alerting.dropped_through(); });
    }
    return old.value().size();
  };
  EXPECT_EQ(count_old(), 442);
  EXPECT_EQ(alerting.dropped_through(), 69 * risk::AlertLog::kPageAlerts);
  shop.rig.world.machine("publisher").kill();
  shop.is_pager_down = false;
  shop.restart();
  EXPECT_EQ(count_old(), 0);
  EXPECT_EQ(shop.paged.size(), 7000);
}

}  // namespace
}  // namespace comove
