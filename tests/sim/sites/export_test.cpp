// What `export quotes --from` reads of the main log.
#include "client/archive.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

std::vector<wire::Record> read_from(SiteWorld& sites, Version version) {
  Machine& machine = sites.world.machine("operator");
  machine.boot([](Env&) { return Handle(); });
  Archive archive(machine, sites.cluster, "operator", 20s);
  bool is_done = false;
  const auto done = [&](const std::optional<Error>& error) { is_done = !error; };
  const auto wait = [&](const Handle& /*query*/) {
    EXPECT_TRUE(sites.world.run_until([&] { return std::exchange(is_done, false); }, 60s));
  };
  wire::Summary summary;
  std::int64_t position = 0;
  std::vector<wire::Record> records;
  const auto keep = [&](wire::Record& record) { records.push_back(record); };
  wait(archive.summary([&](wire::Summary& answer) { summary = answer; }, done));
  wait(archive.position(
      version, [&](std::int64_t found) { position = found; }, done));
  wait(archive.records(summary, keep, done, {}, false, nullptr, position));
  return records;
}

TEST(SiteAhead, ItsPartOfAVersionIsReadFromThatVersionOnThoughItsPricesAreOld) {
  SiteWorld sites(1, [](wire::Settings& settings) {
    settings.add_lines("home");
    settings.add_lines("east");
  });
  const Version start = sites.now() - 2h;
  const auto past = [&](const char* line) -> SiteProducer& {
    return sites.run({.options = {.line = line, .history = true}, .stays_past = true});
  };
  SiteProducer& home = past("home");
  const auto send_from_east = [&](Duration time, const char* symbol, Duration until) {
    SiteProducer& east = past("east");
    east.send(start + time, symbol);
    east.client().heartbeat(start + until);
    east.end();
  };
  send_from_east(609500ms, "E", 610s);
  // The main log's line takes longer than a segment lasts to come that far.
  for (int second = 0; second < 625; ++second) {
    if (second == 20) send_from_east(600s, "LATE", 612s);
    home.send(start + second * 1s, "H");
    sites.world.run_for(1s);
  }
  std::int64_t version = 0;
  for (const wire::Record& record : sites.read_log("")) {
    const wire::QuotesRecord& batch = record.quotes();
    if (batch.has_site() && !batch.packed().empty()) version = batch.site().version();
  }
  ASSERT_EQ(version, count(start + 611s));
  const auto version_of = [](const wire::Record& record) {
    return record.quotes().site().version();
  };
  EXPECT_GT(std::ranges::count(read_from(sites, to_version(version)), version, version_of), 0);
}

}  // namespace
}  // namespace comove::sim
