#pragma once

#include <bitset>

namespace comove {

/// How far the leader trusts a judge, by the share of its views that others have had to answer.
/// Trust falls within three versions, and returns in steps, later after each relapse.
class Standing {
 public:
  /// A version in which it loses this share is a strike, and with the second share a rout.
  static constexpr double kStrike = 0.25;
  static constexpr double kRout = 0.75;
  /// The trust that a slow judge is tried with.
  static constexpr double kTrial = 0.25;
  /// In versions: how long strikes count, a step of a trial lasts, and a first rest.
  static constexpr int kSpan = 8;
  static constexpr int kLongestRest = 128;

  explicit Standing(bool is_slow = false) : trust_(is_slow ? 0 : 1), is_slow_(is_slow) {}

  void note_version(double lost_share);

  /// The part of its even share that it is to have.
  double trust() const { return trust_; }
  /// From the loss of all trust until it has passed a trial.
  bool is_slow() const { return is_slow_; }

 private:
  void change_trust(double trust);

  double trust_;
  bool is_slow_;
  std::bitset<kSpan> strikes_;
  std::bitset<kSpan> routs_;
  int since_change_ = 0;
  int rest_ = kSpan / 2;
};

}  // namespace comove
