#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/backlog_watch.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The nodes that have dialled a relay or a judge to report to it, by name.
class Callers {
 public:
  /// Room for the widest tree, and as many whose parent has failed. More try elsewhere.
  static constexpr std::size_t kMaxCallers = 2 * std::size_t{kMaxFanOut};
  /// The bound of each caller's BacklogWatch.
  static constexpr std::size_t kMaxBacklogBytes = 1 << 20;

  struct Handlers {
    /// May throw Error, which closes the caller's link.
    std::function<void(const std::string& name, wire::FarmMessage&)> on_message;
    std::function<void(const std::string& name)> on_leave;
  };

  Callers(Env& env, Handlers handlers) : env_(env), handlers_(std::move(handlers)) {}

  /// As Role::accept. An earlier caller of the same name leaves.
  void admit(std::unique_ptr<Link>&& link, const std::string& name);
  void dismiss_all();

  /// Whether the caller is taking what it is sent.
  bool keeps_up(const std::string& name);
  /// Whether it has room for a snapshot.
  bool has_drained(const std::string& name) const;
  /// Whether the network has taken all that was sent to the caller, if it is still here.
  bool flushed(const std::string& name) const;
  void send(const std::string& name, wire::Frame frame);
  void send_snapshot(const std::string& name, wire::Frame frame);
  /// To all that keep up.
  void broadcast(const wire::Frame& frame);

  std::vector<std::string> names() const;
  std::size_t size() const { return links_.size(); }

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    BacklogWatch watch{kMaxBacklogBytes};
  };

  void dismiss(const std::string& name);

  Env& env_;
  Handlers handlers_;
  std::map<std::string, Caller> links_;
};

}  // namespace comove
