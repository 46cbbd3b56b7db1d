#include "events/spells.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>
#include <vector>

#include "events/detector.hpp"
#include "events/trend.hpp"

namespace comove::events {
namespace {

constexpr auto kSpell = static_cast<std::uint32_t>(kHoldResults);
/// For so many results, a group that has formed or grown is no news again.
constexpr std::uint32_t kCooling = 4 * kSpell;
constexpr std::uint32_t kCrowdMemory = 30;
constexpr std::size_t kMostCrowds = 20;
constexpr std::size_t kCrowdSample = 32;
/// Added to the first number if courses have their donors, which those of 0.6.0 lack.
constexpr std::uint32_t kHasDonors = 32;

/// What is remembered of a group that is listed, or has been within a spell.
struct Course {
  /// The low half.
  std::uint32_t id = 0;
  /// How many results in a row it has been absent, listed and not in doubt, rising, and larger than
  /// it was.
  std::uint32_t absent = 0;
  std::uint32_t sound = 0;
  std::uint32_t rising = 0;
  std::uint32_t larger = 0;
  /// How many results ago a spell of absence ended, if it may still form. Otherwise 0.
  std::uint32_t arrived = 0;
  /// What is left of kCooling.
  std::uint32_t formed = 0;
  std::uint32_t grown = 0;
  /// Its largest size in each spell of `sound`, the present one first.
  std::array<std::uint32_t, 5> sizes{};
  /// While it may still form: the older group that it has most members from, and how many.
  std::uint32_t donor = 0;
  std::uint32_t taken = 0;
  /// While it may still form: 1 if it has been warming up, as names are that return from a halt.
  std::uint32_t has_warmed_up = 0;

  /// It is no arrival, and has been sound for over two spells. The groups that chance makes in a
  /// correlated market seldom last so long.
  bool is_established() const { return arrived == 0 && sizes[2] > 0; }

  void for_each_number(auto visit, bool has_donor = true) {
    for (auto* number : {&id, &absent, &sound, &rising, &larger, &arrived, &formed, &grown}) {
      visit(*number);
    }
    std::ranges::for_each(sizes, visit);
    if (!has_donor || arrived == 0) return;
    visit(donor);
    visit(taken);
    visit(has_warmed_up);
  }
};

/// A recent crowd of an emerging view.
struct Crowd {
  std::uint32_t age = 0;
  std::uint32_t size = 0;
  std::vector<Vertex> sample;
};

/// Gives 0 beyond the end.
struct Reader {
  std::span<const std::uint32_t> rest;

  std::uint32_t next() {
    if (rest.empty()) return 0;
    return std::exchange(rest, rest.subspan(1)).front();
  }
};

std::uint32_t low_half(std::uint64_t id) { return static_cast<std::uint32_t>(id); }

void add_event(wire::Result& result, wire::StoredEvent::Kind kind, const wire::Group& group,
               std::uint32_t size_before) {
  wire::StoredEvent& event = *result.add_events();
  event.set_kind(kind);
  event.set_mean_correlation(group.mean_correlation());
  event.set_return_bp(group.return_bp());
  event.set_size_before(size_before);
  event.set_size(group.members_size());
  wire::GroupLabel& label = *event.mutable_group();
  label.set_listed_at(result.version());
  label.set_id(group.id());
  label.set_size(group.members_size());
  const auto first = group.members().begin();
  label.mutable_first_members()->Assign(
      first, first + std::min(group.members_size(), GroupOutline::kSampleMembers));
}

/// The courses of the previous result, and what their groups share with the next one's.
class Past {
 public:
  Past(const wire::Result& previous, std::span<const std::vector<int>> shared, Reader& numbers,
       bool has_donors)
      : previous_(previous), shared_(shared) {
    while (!numbers.rest.empty()) {
      Course& course = courses_.emplace_back();
      course.for_each_number([&](std::uint32_t& number) { number = numbers.next(); }, has_donors);
      course.formed -= std::min(course.formed, 1U);
      course.grown -= std::min(course.grown, 1U);
      if (course.arrived > 0)
        course.arrived = (course.arrived + 1) % (kEventLookbackSteps - kSpell);
    }
  }

  std::span<const Course> courses() const { return courses_; }

  /// That of the group's id, or else of a group with most of the smaller one's members. All of
  /// those count as the same, so it is not new if one of them is established. Names that return
  /// from a halt rejoin what may be a mere remnant, so with them it is no newer than any.
  std::optional<Course> find(const wire::Group& group, int rank) const {
    std::optional<Course> found;
    if (const Course* own = of(group.id())) found = *own;
    if (found && found->arrived == 0) return found;
    std::vector<const Course*> same;
    for_each_elder([&](const Course& course, int size, std::span<const int> shared) {
      if (2 * shared[rank] > std::min(size, group.members_size())) same.push_back(&course);
    });
    if (same.empty()) return found;
    if (!found) found = *same.front();
    if (group.warming_up() || std::ranges::any_of(same, &Course::has_warmed_up)) {
      found->has_warmed_up = 1;
    }
    for (const Course* course : same) {
      if (!course->is_established() && found->has_warmed_up == 0) continue;
      const auto [least, most] = std::minmax({found->arrived, course->arrived});
      found->arrived = least == 0 ? 0 : most;
    }
    return found;
  }

  /// A group can shed a piece a member at a time, so that no two results show it to be the same.
  void follow_donor(Course& course, int rank, const wire::Result& result) const {
    const auto rank_in = [](const wire::Result& in, std::uint32_t id) {
      const auto is_it = [id](const wire::Group& each) { return low_half(each.id()) == id; };
      return std::ranges::find_if(in.groups(), is_it) - in.groups().begin();
    };
    const auto then = rank_in(previous_, course.id);
    const auto donor = rank_in(result, course.donor);
    if (then < previous_.groups_size() && donor < result.groups_size()) {
      course.taken -= std::min<std::uint32_t>(course.taken, shared_[then][donor]);
    }
    for (int e = 0; e < previous_.groups_size(); ++e) {
      const Course* old = of(previous_.groups(e).id());
      if (old == nullptr || old->arrived > 0) continue;
      const std::uint32_t shared = shared_[e][rank];
      if (old->id == course.donor) {
        course.taken += shared;
      } else if (shared > course.taken) {
        course.donor = old->id;
        course.taken = shared;
      }
    }
  }

  /// The search cuts a cluster that is drawing together in several ways, and only one is news.
  bool has_kin_formed(int rank) const {
    bool has_formed = false;
    for_each_elder([&](const Course& course, int /*size*/, std::span<const int> shared) {
      has_formed |= course.formed > 0 && shared[rank] > 0;
    });
    return has_formed;
  }

 private:
  const Course* of(std::uint64_t id) const {
    const auto found = std::ranges::find(courses_, low_half(id), &Course::id);
    return found == courses_.end() ? nullptr : &*found;
  }

  void for_each_elder(const auto& visit) const {
    auto shared = shared_.begin();
    const auto each = [&](const auto& elder) {
      if (const Course* course = of(elder.id())) visit(*course, elder.members_size(), *shared);
      ++shared;
    };
    std::ranges::for_each(previous_.groups(), each);
    std::ranges::for_each(previous_.lapsed(), each);
  }

  const wire::Result& previous_;
  std::span<const std::vector<int>> shared_;
  std::vector<Course> courses_;
};

/// Takes a listing's size. Returns the group's earlier size, if it has just grown.
std::uint32_t note_size(Course& course, std::uint32_t size) {
  if (course.sound % kSpell == 0) {
    std::shift_right(course.sizes.begin(), course.sizes.end(), 1);
    course.sizes.front() = 0;
  }
  course.sound = course.sound % kSpell + 1;
  course.sizes.front() = std::max(course.sizes.front(), size);
  const auto [least, before] = std::minmax(course.sizes[3], course.sizes[4]);
  const bool is_larger = least > 0 && size >= before + std::max(3U, before / 4);
  course.larger = is_larger ? std::min(course.larger + 1, kSpell) : 0;
  if (course.larger < kSpell) return 0;
  return std::exchange(course.grown, kCooling) == 0 ? before : 0;
}

/// Moves the course on by a result that lists its group, and raises the group's event.
void advance(Course& course, int rank, const Past& past, wire::Result& result) {
  const wire::Group& group = result.groups(rank);
  if (course.arrived > 0) past.follow_donor(course, rank, result);
  if (group.warming_up()) course.has_warmed_up = 1;
  course.id = low_half(group.id());
  course.absent = 0;
  const bool is_rising = !group.trend().earlier().empty();
  course.rising = is_rising ? std::min(course.rising + 1, kSpell) : 0;
  if (is_doubtful(group)) {
    course.sound = course.larger = 0;
    course.sizes = {};
    return;
  }
  const std::uint32_t before = note_size(course, group.members_size());
  if (course.rising == kSpell && course.arrived > 0) {
    const std::uint32_t age = std::exchange(course.arrived, 0);
    const bool is_shed = std::cmp_greater(2 * course.taken, group.members_size());
    if (has_risen(group.trend(), age, result.window()) && !is_shed && !past.has_kin_formed(rank)) {
      add_event(result, wire::StoredEvent::FORMED, group, 0);
    }
    course.formed = kCooling;
  } else if (before > 0 && has_risen(group.trend(), 2 * kHoldResults, result.window())) {
    add_event(result, wire::StoredEvent::GREW, group, before);
  }
}

/// `known` is how many results before this one can show that a group was absent.
void follow_groups(wire::Result& result, const Past& past, std::uint32_t known) {
  std::vector<Course> courses;
  for (int g = 0; g < result.groups_size(); ++g) {
    const Course fresh{.arrived = known >= kSpell ? 1U : 0U};
    courses.push_back(past.find(result.groups(g), g).value_or(fresh));
    advance(courses.back(), g, past, result);
  }
  for (const wire::LapsedGroup& group : result.lapsed()) {
    const auto course = std::ranges::find(past.courses(), low_half(group.id()), &Course::id);
    if (course == past.courses().end() || course->absent + 1 >= kSpell) continue;
    courses.push_back({.id = course->id,
                       .absent = course->absent + 1,
                       .arrived = course->arrived,
                       .formed = course->formed,
                       .grown = course->grown,
                       .donor = course->donor,
                       .taken = course->taken,
                       .has_warmed_up = course->has_warmed_up});
  }
  result.mutable_spells()->Reserve(static_cast<int>(courses.size() * sizeof(Course) / 4) + 1);
  for (Course& course : courses) {
    course.for_each_number([&](std::uint32_t number) { result.add_spells(number); });
  }
}

std::vector<Crowd> read_crowds(Reader& numbers) {
  std::vector<Crowd> crowds;
  while (!numbers.rest.empty()) {
    Crowd crowd{.age = numbers.next() + 1, .size = numbers.next()};
    crowd.sample.resize(std::min<std::size_t>(crowd.size, kCrowdSample));
    for (Vertex& v : crowd.sample) v = numbers.next();
    if (crowd.age <= kCrowdMemory) crowds.push_back(std::move(crowd));
  }
  return crowds;
}

/// A crowd has formed when it reaches kCrowdSize, and has grown each time it doubles that.
void follow_crowds(wire::Result& result, std::span<const Clique> groups, std::vector<Crowd> past,
                   bool raises) {
  const auto rung = [](std::uint32_t size) { return std::bit_width(size / kCrowdSize); };
  std::vector<Crowd> crowds;
  for (int g = 0; g < result.groups_size(); ++g) {
    const wire::Group& group = result.groups(g);
    const auto size = static_cast<std::uint32_t>(groups[g].size());
    if (size < kCrowdSize || is_doubtful(group) || group.rests_on_bell()) continue;
    std::uint32_t before = 0;
    for (Crowd& crowd : past) {
      const auto is_member = [&](Vertex v) { return std::ranges::binary_search(groups[g], v); };
      if (std::ranges::none_of(crowd.sample, is_member)) continue;
      before = std::max(before, crowd.size);
      if (crowd.size <= size) crowd.age = kCrowdMemory;  // This one stands for it from now on.
    }
    if (raises && rung(size) > rung(before)) {
      add_event(result, before == 0 ? wire::StoredEvent::FORMED : wire::StoredEvent::GREW, group,
                before);
    }
    Crowd& crowd = crowds.emplace_back(Crowd{.size = size});
    const std::size_t sampled = std::min<std::size_t>(size, kCrowdSample);
    for (std::size_t i = 0; i < sampled; ++i) crowd.sample.push_back(groups[g][i * size / sampled]);
  }
  for (Crowd& crowd : past) {
    if (crowd.age < kCrowdMemory && crowds.size() < kMostCrowds) crowds.push_back(std::move(crowd));
  }
  for (const Crowd& crowd : crowds) {
    result.add_spells(crowd.age);
    result.add_spells(crowd.size);
    result.mutable_spells()->Add(crowd.sample.begin(), crowd.sample.end());
  }
}

}  // namespace

void state_events(wire::Result& result, const wire::Result& previous,
                  std::span<const Clique> groups, std::span<const std::vector<int>> shared) {
  result.set_states_events(true);
  if (is_night(result)) {
    *result.mutable_spells() = previous.spells();
    return;
  }
  if (is_filling(result) || result.no_quotes()) return;
  Reader numbers{{previous.spells().data(), static_cast<std::size_t>(previous.spells_size())}};
  const std::uint32_t first = numbers.next();
  const std::uint32_t known = std::min(first % kHasDonors, kSpell);
  result.add_spells(kHasDonors + known + 1);
  if (result.emerging() || result.residual()) {
    return follow_crowds(result, groups, read_crowds(numbers), known > 0);
  }
  follow_groups(result, Past(previous, shared, numbers, first >= kHasDonors), known);
}

}  // namespace comove::events
