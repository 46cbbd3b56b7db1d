// Compiled once for each instruction set, hence Highway's toggling guard.
#if defined(COMOVE_SEARCH_STEPPER_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_SEARCH_STEPPER_INL
#undef COMOVE_SEARCH_STEPPER_INL
#else
#define COMOVE_SEARCH_STEPPER_INL
#endif

#include "search/position-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

/// The rules of phased local search (Pullan, 2006): which move each phase makes.
template <std::size_t kWords>
class Stepper {
 public:
  Stepper(const Ground& ground, const Course& course, std::uint32_t size, std::uint32_t best)
      : position_(ground, size, best),
        course_(course),
        best_(best),
        live_count_(count_common(ground.live, ground.live, ground.rows.words)) {}

  const Position<kWords>& position() const { return position_; }
  const Course& course() const { return course_; }

  void run(Work work) {
    position_.refresh();
    while (position_.work() < work) {
      if (!position_.addable().empty()) {
        position_.add(select(position_.addable()));
      } else if (position_.size() > best_) {
        return;
      } else if (!position_.swappable().empty()) {
        position_.swap_in(select(position_.swappable()));
      } else {
        penalise();
        perturb();
      }
      ++course_.selections;
    }
  }

 private:
  Vertex select(Choice choice) {
    if (course_.phase == Phase::kPenalty) {
      choice = position_.lowest(choice, table::kPenalties, table::kPenaltyPlanes);
    } else if (course_.phase == Phase::kDegree) {
      choice = position_.lowest(choice, table::kRanks, table::kRankPlanes);
    }
    return position_.pick(choice, course_.random());
  }

  /// Raises the members' penalties, and now and then lowers all. The delay between two lowerings
  /// adapts so that three quarters of the vertices carry a penalty.
  void penalise() {
    const bool decay = ++course_.since_decay >= course_.penalty_delay;
    const Choice penalised = position_.choose([&](std::size_t w) HWY_ATTR {
      const auto plane = [&](std::size_t p) { return position_.row(table::kPenalties + p) + w; };
      Vector any = hn::Zero(Tag{});
      Vector full = hn::Not(any);
      for (std::size_t p = 0; p < table::kPenaltyPlanes; ++p) {
        any = hn::Or(any, load(plane(p)));
        full = hn::And(full, load(plane(p)));
      }
      const Vector members = load(position_.row(table::kMembers) + w);
      const Vector down = decay ? hn::AndNot(members, any) : hn::Zero(Tag{});
      Vector carry = decay ? down : hn::AndNot(full, members);
      for (std::size_t p = 0; p < table::kPenaltyPlanes; ++p) {
        const Vector before = load(plane(p));
        store(hn::Xor(before, carry), plane(p));
        carry = hn::And(carry, hn::Xor(before, down));
      }
      return any;
    });
    if (!decay) return;
    course_.since_decay = 0;
    if (4 * count_common(penalised.words, position_.live(), position_.words()) < 3 * live_count_) {
      ++course_.penalty_delay;
    } else if (course_.penalty_delay > 1) {
      --course_.penalty_delay;
    }
  }

  void perturb() {
    if (--course_.phase_left <= 0) {
      course_.phase = static_cast<Phase>((static_cast<int>(course_.phase) + 1) % 3);
      course_.phase_left = course_.phase == Phase::kDegree ? 100 : 50;
    }
    if (course_.phase == Phase::kPenalty) position_.clear();
    const Choice live =
        position_.choose([&](std::size_t w) HWY_ATTR { return load(position_.live() + w); });
    position_.force_in(position_.pick(live, course_.random()));
  }

  Position<kWords> position_;
  Course course_;
  std::uint32_t best_;
  std::uint32_t live_count_;
};

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
