#include "risk/gains/reports.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <iterator>
#include <ranges>
#include <vector>

#include "base/error.hpp"
#include "documents/documents.hpp"
#include "exposure/exposure.hpp"
#include "screen/json.hpp"
#include "view/digest.hpp"
#include "wire/members.hpp"
#include "wire/sides.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostUnmatchedNamed = 20;

json::value figure(double value) { return screen::rounded(value, 6); }

json::object heading(const BookHead& head, std::chrono::seconds step) {
  return {{"name", documents::name_of(head.id())},
          {"id", head.id()},
          {"owner", head.book.owner()},
          {"revision", head.revision},
          {"first_version", head.sealed != 0 ? head.sealed + step.count() : 0}};
}

json::object describe_unmatched(const Stake& stake) {
  return {{"size", stake.size}, {"gross", figure(stake.gross)}};
}

/// What one instrument is to a group.
struct Instrument {
  double unit_gain = 0;
  bool is_known = false;
  bool is_member = false;
  bool is_falling = false;
};

/// The sums of the long and of the short positions in one side of a group.
struct Side {
  double longs = 0;
  double shorts = 0;
};

/// Of one book, or of several together.
struct Exposure {
  const BookHead* head = nullptr;
  Stake members;
  Stake all;
  Stake unmatched;
  double gain_per_sd = 0;
  /// Only if the group has two: the rising one, and then the falling one.
  std::optional<std::array<Side, 2>> sides;

  void add(const Position& position, const Instrument& instrument) {
    all.add(position);
    gain_per_sd += position.value * instrument.unit_gain;
    if (!instrument.is_known) unmatched.add(position);
    if (!instrument.is_member) return;
    members.add(position);
    if (!sides) return;
    Side& side = sides->at(instrument.is_falling ? 1 : 0);
    (position.value > 0 ? side.longs : side.shorts) += position.value;
  }

  void add(const Exposure& other) {
    members.add(other.members);
    all.add(other.all);
    unmatched.add(other.unmatched);
    gain_per_sd += other.gain_per_sd;
    for (std::size_t at = 0; sides && other.sides && at < sides->size(); ++at) {
      sides->at(at).longs += other.sides->at(at).longs;
      sides->at(at).shorts += other.sides->at(at).shorts;
    }
  }

  double size_by(Ranking ranking) const {
    if (ranking == Ranking::kSensitivity) return std::abs(gain_per_sd);
    if (ranking == Ranking::kNet) return std::abs(members.net);
    return ranking == Ranking::kGross ? members.gross : members.share_of(all);
  }

  json::object added_to(json::object fields) const {
    fields["net"] = figure(members.net);
    fields["gross"] = figure(members.gross);
    fields["share"] = figure(members.share_of(all));
    fields["gain_per_sd"] = figure(gain_per_sd);
    if (sides) {
      fields["sides"] = screen::array_of(*sides, [](const Side& side) {
        return json::object{{"long", figure(side.longs)}, {"short", figure(side.shorts)}};
      });
    }
    fields["book_gross"] = figure(all.gross);
    fields["unmatched"] = describe_unmatched(unmatched);
    return fields;
  }
};

}  // namespace

json::object describe_book(const BookHead& head, const Positions& positions,
                           const Instruments& market, std::chrono::seconds step) {
  const Stake total = total_of(positions);
  Positions unknown;
  std::ranges::copy_if(positions, std::back_inserter(unknown),
                       [&](const Position& it) { return !market.has(it.key); });
  std::ranges::stable_sort(unknown, std::greater{},
                           [](const auto& it) { return std::abs(it.value); });
  json::object lacking = describe_unmatched(total_of(unknown));
  lacking["symbols"] =
      screen::array_of(unknown | std::views::take(kMostUnmatchedNamed), &Position::symbol);
  json::object fields = heading(head, step);
  fields["size"] = total.size;
  fields["net"] = figure(total.net);
  fields["gross"] = figure(total.gross);
  fields["unmatched"] = std::move(lacking);
  return fields;
}

json::object describe_positions(Positions positions) {
  std::ranges::sort(positions, {}, &Position::symbol);
  json::object values;
  for (const Position& position : positions) values[position.symbol] = position.value;
  return values;
}

Ranking parse_ranking(std::string_view word) {
  if (word.empty() || word == "sensitivity") return Ranking::kSensitivity;
  if (word == "net") return Ranking::kNet;
  if (word == "gross") return Ranking::kGross;
  if (word == "share") return Ranking::kShare;
  throw Error("by must be sensitivity, net, gross or share, not {}", word);
}

json::object describe_exposure(const wire::Result& result, std::size_t rank,
                               const Instruments& market, std::span<const RevisionPtr> books,
                               Ranking ranking, std::size_t limit) {
  GroupRisks groups;
  groups.move_to(result, market.history);
  const wire::Group& group = result.groups(static_cast<int>(rank));
  // Each position is looked up once, since that is nearly all the work.
  absl::flat_hash_map<std::uint64_t, Instrument> instruments;
  for (const auto& [key, gain] : groups.unit_gains_per_sd(rank)) instruments[key] = {gain, true};
  for (std::size_t at = 0; const std::string_view name : wire::members_of(group)) {
    Instrument& member = instruments[symbol_key(name)];
    member.is_member = true;
    member.is_falling = wire::is_falling(group, at++);
  }
  std::vector<Exposure> exposures;
  Exposure total;
  if (result.residual()) total.sides.emplace();
  for (const RevisionPtr& book : books) {
    Exposure& exposure = exposures.emplace_back(Exposure{book->head.get()});
    if (result.residual()) exposure.sides.emplace();
    for (const Position& position : book->positions) instruments.prefetch(position.key);
    for (const Position& position : book->positions) {
      const auto found = instruments.find(position.key);
      exposure.add(position, found != instruments.end()
                                 ? found->second
                                 : Instrument{.is_known = market.has(position.key)});
    }
    total.add(exposure);
  }
  std::ranges::stable_sort(exposures, std::greater{},
                           [&](const Exposure& each) { return each.size_by(ranking); });

  json::object fields{{"view", documents::name_of(result.view())},
                      {"version", result.version()},
                      {"id", group.id()},
                      {"size", group.members_size()},
                      {"period", result.horizon() * result.step_s()},
                      {"window", result.window()},
                      {"sd_bp", figure(1e4 * groups.deviation(rank).now)},
                      {"window_sd_bp", figure(1e4 * groups.deviation(rank).of_window)},
                      {"usual_days", groups.deviation(rank).usual_days},
                      {"count", exposures.size()}};
  fields["total"] = total.added_to({});
  fields["books"] = screen::array_of(exposures | std::views::take(limit), [&](const Exposure& it) {
    return it.added_to(heading(*it.head, std::chrono::seconds{result.step_s()}));
  });
  return fields;
}

}  // namespace comove::risk
