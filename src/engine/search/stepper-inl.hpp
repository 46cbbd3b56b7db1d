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

/// Makes the moves of one phase: add if possible, else swap along the plateau, else kick.
template <std::size_t kWords, std::size_t kMissPlanes>
class Stepper {
 public:
  Stepper(const Ground& ground, const Phase& phase, const Limits& limits, const Course& course)
      : position_(ground, course.size, limits.best),
        phase_(phase),
        limits_(limits),
        course_(course),
        live_count_(count_common(ground.live, ground.live, ground.rows.words)) {}

  const Course& course() const { return course_; }

  Work run() {
    position_.refresh();
    for (; course_.selections < limits_.selections && position_.work() < limits_.work;
         ++course_.selections) {
      if (is_tabu() && course_.moves_until_ageing-- == 0) {
        position_.age();
        course_.moves_until_ageing = course_.random.below(phase_.tenure);
      }
      if (!position_.addable().empty() && !position_.is_full()) {
        position_.add(select(position_.addable()), !is_tabu());
      } else if (position_.size() > limits_.best) {
        break;
      } else if (!position_.swappable().empty() && !course_.kick_due) {
        position_.swap_in(select(position_.swappable()));
      } else {
        kick();
      }
    }
    course_.size = position_.size();
    return position_.work();
  }

 private:
  bool is_tabu() const { return phase_.tenure != 0; }

  Vertex select(Choice choice) {
    if (phase_.pick == Pick::kLowestPenalty) {
      choice = position_.template lowest<table::kPenaltyPlanes>(choice, table::kPenalties);
    } else if (phase_.pick == Pick::kHighestDegree) {
      choice = position_.template lowest<table::kRankPlanes>(choice, table::kRanks);
    }
    return position_.pick(choice, course_.random());
  }

  void kick() {
    course_.kick_due = false;
    if (!is_tabu()) penalise();
    if (phase_.kick == Kick::kRestart) position_.clear();
    Choice choice = phase_.kick == Kick::kNudge ? position_.two_away() : Choice{};
    if (choice.empty()) choice = position_.anyone();
    position_.force_in(position_.pick(choice, course_.random()), !is_tabu());
  }

  /// Raises the members' penalties, and now and then lowers all. The delay between two lowerings
  /// adapts so that three quarters of the vertices carry a penalty.
  void penalise() {
    const bool decay = ++course_.kicks_since_decay >= course_.penalty_delay;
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
    course_.kicks_since_decay = 0;
    if (4 * count_common(penalised.words, position_.live(), position_.words()) < 3 * live_count_) {
      ++course_.penalty_delay;
    } else if (course_.penalty_delay > 1) {
      --course_.penalty_delay;
    }
  }

  Position<kWords, kMissPlanes> position_;
  Phase phase_;
  Limits limits_;
  Course course_;
  std::uint32_t live_count_;
};

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
