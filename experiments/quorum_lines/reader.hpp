#pragma once

#include <map>
#include <span>

#include "notes.hpp"
#include "plan.hpp"
#include "producer.hpp"

namespace comove::quorum {

/// Takes each of a group's steps from whichever replica is first, and checks the answers.
class Reader {
 public:
  Reader(Env& env, const Plan& plan, std::uint32_t group);

  /// From the close to the first copy. Throws Error if none came.
  Duration wait_for(Version version) const;

  /// How many further copies came, each equal to the first.
  std::uint64_t equal_copies() const { return equal_copies_; }

  /// Throws Error unless the cuts up to `last` hold every acknowledged quote, and one plain price
  /// book that is given all their quotes makes the same steps.
  void check(std::span<const Producer::Record> lines, Version last) const;

 private:
  struct Arrival {
    UnixNanos time;
    Sealed sealed;
  };

  void take(const Sealed& sealed);
  const Arrival& arrival(Version version) const;

  Env& env_;
  Version first_;
  std::map<Version, Arrival> arrivals_;
  std::uint64_t equal_copies_ = 0;
  std::uint64_t different_copies_ = 0;
  std::vector<std::unique_ptr<Dialer>> replicas_;
};

}  // namespace comove::quorum
