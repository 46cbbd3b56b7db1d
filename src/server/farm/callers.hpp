#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/env.hpp"

namespace comove {

/// The nodes that have dialled a relay or a judge to report to it, by name.
class Callers {
 public:
  /// More are refused, and try elsewhere.
  static constexpr std::size_t kMaxCallers = 256;
  /// A caller with more than this still waiting to be sent to it is passed over, unless it had
  /// less within the grace: one version of a large graph is more, and each view sends its own.
  static constexpr std::size_t kMaxBacklogBytes = 1 << 20;
  static constexpr Duration kBacklogGrace = 500ms;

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
  bool keeps_up(const std::string& name) const;
  /// Whether the network has taken all that was sent to the caller, if it is still here.
  bool flushed(const std::string& name) const;
  void send(const std::string& name, wire::Frame frame);
  /// To all that keep up.
  void broadcast(const wire::Frame& frame);

  std::vector<std::string> names() const;
  std::size_t size() const { return links_.size(); }

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    /// The last time that it was sent something while its backlog was within the bound.
    Instant clear_at;
  };

  void dismiss(const std::string& name);

  Env& env_;
  Handlers handlers_;
  std::map<std::string, Caller> links_;
};

}  // namespace comove
