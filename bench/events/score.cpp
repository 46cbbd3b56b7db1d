// Scores the events of a replay against the generator's planted groups.
//
//   comove gen --profile desk --seed 1 --rate 0 --seconds 2400 --start 1800000000
//       --out quotes.csv --truth truth.json
//   comove replay quotes.csv --threshold 0.4 --from 1800000000 --json > results.json
//   events_score truth.json results.json

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <map>
#include <set>

#include "base/error.hpp"
#include "events/detector.hpp"
#include "wire/settings.hpp"

namespace comove::events {
namespace {

namespace json = boost::json;
using Results = std::map<std::int64_t, wire::Result>;

struct Plant {
  std::set<std::string> members;
  /// Outside these versions no window holds its shared moves.
  std::int64_t starts = 0;
  std::int64_t fades = 0;
  /// The first and last version that listed a group of mostly its members.
  std::int64_t first_listed = 0;
  std::int64_t last_listed = 0;
  std::map<Event::Kind, std::vector<std::int64_t>> events;
};

void for_each_line(const char* path, const auto& take) {
  std::ifstream file{path};
  for (std::string line; std::getline(file, line);) take(json::parse(line).as_object());
}

wire::Result parse_result(const json::object& line) {
  wire::Result result;
  result.set_version(line.at("version").as_int64());
  for (const json::value& listed : line.at("groups").as_array()) {
    wire::Group& group = *result.add_groups();
    group.set_id(listed.at("id").as_int64());
    for (const json::value& member : listed.at("members").as_array()) {
      group.add_members(member.as_string().c_str());
    }
  }
  return result;
}

Event parse_event(const json::value& fields) {
  const json::string& kind = fields.at("kind").as_string();
  return {.kind = kind == "formed" ? Event::Kind::kFormed
                  : kind == "grew" ? Event::Kind::kGrew
                                   : Event::Kind::kBrokeUp,
          .version = to_version(fields.at("version").as_int64()),
          .listed_at = to_version(fields.at("listed_at").as_int64()),
          .group = {.id = fields.at("id").to_number<std::uint64_t>()}};
}

Plant* plant_of(const wire::Group& group, std::int64_t version, std::vector<Plant>& plants) {
  const auto found = std::ranges::find_if(plants, [&](const Plant& plant) {
    const auto is_planted = [&](const std::string& name) { return plant.members.contains(name); };
    return plant.starts < version && version < plant.fades &&
           2 * std::ranges::count_if(group.members(), is_planted) > group.members_size();
  });
  return found == plants.end() ? nullptr : &*found;
}

/// Only plants whose whole change lies well inside the replay are expected to raise an event.
void report(std::string_view name, Event::Kind kind, std::int64_t Plant::*change,
            std::vector<Plant>& plants, const Results& results) {
  int due = 0;
  int repeats = 0;
  std::vector<std::int64_t> delays;
  for (Plant& plant : plants) {
    if (plant.*change < results.begin()->first + kEventLookbackSteps ||
        plant.*change > results.rbegin()->first - kEventLookbackSteps) {
      continue;
    }
    ++due;
    if (const auto& raised = plant.events[kind]; !raised.empty()) {
      repeats += static_cast<int>(raised.size()) - 1;
      delays.push_back(raised.front() - plant.*change);
    }
  }
  std::ranges::sort(delays);
  fmt::print("{} {}/{}, {} repeats, median delay {} s; ", name, delays.size(), due, repeats,
             delays.empty() ? 0 : delays[delays.size() / 2]);
}

void score(const char* truth_path, const char* results_path) {
  const wire::Settings settings = wire::default_settings();
  std::vector<Plant> plants;
  for_each_line(truth_path, [&](const json::object& line) {
    plants.push_back({json::value_to<std::set<std::string>>(line.at("members")),
                      line.at("starts").as_int64(),
                      line.at("ends").as_int64() + settings.window()});
  });
  Results results;
  std::vector<Event> events;
  for_each_line(results_path, [&](const json::object& line) {
    if (line.at("type") != "result") return;
    const wire::Result result = parse_result(line);
    for (const wire::Group& group : result.groups()) {
      if (Plant* plant = plant_of(group, result.version(), plants)) {
        plant->last_listed = result.version();
        if (plant->first_listed == 0) plant->first_listed = result.version();
      }
    }
    if (const json::value* raised = line.if_contains("events")) {
      std::ranges::transform(raised->as_array(), std::back_inserter(events), parse_event);
    }
    results[result.version()] = result;
  });
  if (results.empty()) throw Error("{} holds no results", results_path);

  int unplanted = 0;
  int grew = 0;
  for (const Event& event : events) {
    const auto& groups = results.at(count(event.listed_at)).groups();
    const auto group = std::ranges::find(groups, event.group.id, &wire::Group::id);
    Plant* plant = plant_of(*group, count(event.listed_at), plants);
    if (plant != nullptr) plant->events[event.kind].push_back(count(event.version));
    (event.kind == Event::Kind::kGrew ? grew : unplanted) +=
        static_cast<int>(event.kind == Event::Kind::kGrew || plant == nullptr);
  }
  report("formed", Event::Kind::kFormed, &Plant::first_listed, plants, results);
  report("broke up", Event::Kind::kBrokeUp, &Plant::last_listed, plants, results);
  fmt::print("{} for nothing planted; {} grew\n", unplanted, grew);
}

}  // namespace
}  // namespace comove::events

int main(int argc, char** argv) try {
  if (argc != 3) throw comove::Error("usage: events_score TRUTH RESULTS");
  comove::events::score(argv[1], argv[2]);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
