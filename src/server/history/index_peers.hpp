#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "comove/spells.pb.h"
#include "roles/publisher/homes.hpp"
#include "runtime/dialer.hpp"

namespace comove::history {

/// Asks other publishers for what they have of the index. Each is called when it is first needed.
class IndexPeers {
 public:
  /// A publisher that takes longer, or cannot be called, is not asked for kShunTime.
  static constexpr Duration kPatience = 1s;
  static constexpr Duration kShunTime = 10s;

  using Answered = std::function<void(wire::IndexAnswer&)>;

  IndexPeers(Env& env, const Cluster& cluster, std::string name);

  /// The others that are likeliest to have the view, by their places in the cluster file.
  std::vector<std::size_t> of(const std::string& view) const;

  /// Calls `answered` once and later, unless the handle is dropped. The answer may have failed.
  [[nodiscard]] Handle ask(std::size_t place, const wire::IndexQuestion& question,
                           Answered answered);

 private:
  struct Peer {
    std::optional<Dialer> dialer;
    Instant shunned_until;
  };
  struct Asked {
    std::size_t place = 0;
    wire::Frame frame;
    Answered answered;
    Handle timer;
  };

  void call(std::size_t place);
  void shun(std::size_t place);
  void end(std::uint64_t id, wire::IndexAnswer answer);
  void fail(std::uint64_t id);

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  publisher::Homes homes_;
  std::map<std::size_t, Peer> peers_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Asked> asked_;
};

}  // namespace comove::history
