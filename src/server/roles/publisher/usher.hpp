#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.hpp"
#include "roles/publisher/bulletin.hpp"
#include "runtime/dialer.hpp"
#include "runtime/vitals.hpp"

namespace comove::publisher {

/// Has screens move to other publishers while this one is slow, or has more than its share.
///
/// Publishers tell each other their connections and how prompt they are, and each decides only for
/// its own screens. Nothing moves among publishers that are alike. Whatever is lost or wrong here
/// costs only balance: a screen is free to stay, and resumes wherever it goes.
class Usher {
 public:
  static constexpr Duration kPeriod = 1s;
  /// How long a publisher is slow before its screens move, and well before any come back. The
  /// second doubles each time that it is slow again, until it has been well for the longest.
  static constexpr Duration kSlowFor = 8s;
  static constexpr Duration kProbation = 60s;
  static constexpr Duration kLongestProbation = 32 * kProbation;

  /// It changes the advice of `state`. The references outlive it.
  Usher(Env& env, const Cluster& cluster, const NodeSpec& spec, Bulletin& state);

  /// Another publisher has called, to be told of this one.
  void accept(std::unique_ptr<Link> link);

  /// A result has come this long after it was decided.
  void note_delay(Duration delay);

  /// Call it several times in kPeriod. `is_ready` says that results are current.
  void tick(bool is_ready);

 private:
  /// The others, and this one too.
  struct Member {
    /// As Homes numbers them.
    std::size_t place = 0;
    /// Not `ready` while it is unheard.
    wire::NodeStatus load;
    Instant heard_at;
    std::optional<Instant> slow_since;
    std::optional<Instant> failed_at;
    /// It is sent no screens before then.
    Instant trusted_from;
    /// The last that it was given for being slow, or 0.
    Duration probation{};
    std::optional<Dialer> dialer;
  };

  void call_others();
  void take(Member& member, wire::NodeStatus load);
  void judge(Member& member);
  bool is_fit(const Member& member) const;
  std::shared_ptr<const Advice> advise();
  /// Sets the advice's shares, so that about this many of the `held` connections go.
  void apportion(Advice& advice, double moves, double held) const;

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& spec_;
  Bulletin& state_;
  std::shared_ptr<const Homes> homes_;
  /// Made once anyone wants to know.
  std::optional<Stillness> stillness_;
  std::deque<Duration> delays_;
  std::list<std::unique_ptr<Link>> listeners_;
  /// The first is this one. The others are called once a screen has come that takes advice.
  std::deque<Member> members_;
  Instant due_;
  std::uint64_t rounds_ = 0;
  double all_connections_ = 0;
  Instant rush_until_;
  bool is_thinning_ = false;
};

}  // namespace comove::publisher
