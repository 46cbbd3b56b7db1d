// Times a search of the index of groups alone, over more days than a cluster can soon be fed.
// Usage: bench_spells FOLDER DAYS
// Each result has ten groups of 100 among 4,000 names, and 20 of those are replaced every second.
#include <fmt/chrono.h>

#include <cstdio>
#include <filesystem>
#include <random>

#include "history/shelf.hpp"
#include "system/folder_disk.hpp"

namespace {

using namespace comove;
using history::kPeriodSteps;

history::Period make_period() {
  std::vector<std::string> names(4000);
  for (int number = 0; std::string & name : names) name = fmt::format("S{}", number++);
  std::mt19937 chance(std::random_device{}());
  history::Period period;
  for (int version = 1; version <= kPeriodSteps; ++version) {
    wire::Result result;
    result.set_version(version);
    for (int place = 0; place < 1000; ++place) {
      if (place % 100 == 0) result.add_groups()->set_id(place);
      result.mutable_groups(place / 100)->add_members(names[place]);
    }
    period.add(result);
    for (int i = 0; i < 20; ++i) std::swap(names[chance() % 1000], names[1000 + chance() % 3000]);
  }
  return period;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("usage: bench_spells FOLDER DAYS");
  std::filesystem::create_directories(argv[1]);
  const auto disk = open_folder(argv[1]);
  const int periods = std::stoi(argv[2]) * 86'400 / kPeriodSteps;
  history::Volumes volumes{*disk};
  const history::ViewFiles files{&volumes, "view"};
  const auto start_of = [&](int period) { return Version{period * files.period_length()}; };
  history::Draft draft{.period = make_period()};
  for (int i = 0; i < periods; ++i) {
    draft.from = start_of(i);
    history::Shelf{}.save(files, draft);
  }
  const history::Company company{{"S1", "S2"}};
  for (int run = 0; run < 3; ++run) {
    const auto begun = std::chrono::steady_clock::now();
    std::size_t found = 0;
    for (int i = 0; i < periods; ++i) {
      const auto period = history::Shelf::load(files, start_of(i), company.symbols);
      found += period ? period->find(company).spells.size() : 0;
    }
    fmt::print("{} spells in {} periods of {} bytes: {}\n", found, periods,
               draft.period.encode("").size(),
               round<std::chrono::milliseconds>(std::chrono::steady_clock::now() - begun));
  }
} catch (const std::exception& error) {
  return std::fprintf(stderr, "%s\n", error.what()) < 0 ? 2 : 1;
}
