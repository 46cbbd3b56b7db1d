#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "roles/publisher/channel.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Follows the log's results and hands them to screens.
///
/// Screens pull. Nothing is queued for one: its next message is made when it can be written, so the
/// age in it is the age at that moment, and a publisher that has gone stale meanwhile says so
/// instead.
class Publisher final : public Role {
  struct Topic;

 public:
  /// One screen's stream. Drop it to leave. It may outlive the publisher, but not be used then.
  class Subscription {
   public:
    Subscription(Publisher& publisher, const Topic& topic, std::optional<Version> after,
                 std::function<void()> wake);

    /// The message to write now, if any. Call it at the start, when woken, and after each write,
    /// but only when the connection can take a message at once.
    std::optional<publisher::Outgoing> next();

    /// The screen has asked for the time. A later next() answers.
    void probe() { probed_ = true; }

   private:
    friend class Publisher;

    std::optional<publisher::Outgoing> news(const publisher::Moment& moment);

    Publisher& publisher_;
    const Topic& topic_;
    publisher::Channel::Cursor cursor_;
    std::function<void()> wake_;
    Instant last_sent_;
    /// The reason that the screen was given, for as long as we are stale.
    std::optional<std::string_view> told_stale_;
    bool probed_ = false;
  };

  struct Latest {
    bool stale = false;
    /// A result or a stale message.
    std::string json;
  };

  Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec);

  /// The settings in force, or the cluster file's until the log has been heard.
  const wire::Settings& settings() const { return settings_; }

  /// The name of view `name`, or of the first view if that is empty. Empty if there is no such
  /// view. The calls below take only what this returns.
  std::optional<std::string> resolve_view(std::string_view name) const;

  /// `wake` is called whenever next() may have something new, and may drop the subscription.
  /// Throws Error if `after` lies in the future, where the screen would wait in vain.
  std::shared_ptr<Subscription> subscribe(const std::string& view, std::optional<Version> after,
                                          std::function<void()> wake);

  Latest latest(const std::string& view);

  /// The newest version of the view that has been heard of, or 0, and whether it is current.
  Version newest(const std::string& view) { return topic(view).channel.newest(); }
  bool is_current(const std::string& view) { return topic(view).channel.is_current(moment()); }

  /// `observer` sees each result after the screens have had their turn. It replaces the last one.
  void observe(std::function<void(const wire::Result&)> observer) {
    observer_ = std::move(observer);
  }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

 private:
  struct Topic {
    publisher::Channel channel;
    std::vector<std::weak_ptr<Subscription>> screens;
  };

  Topic& topic(const std::string& view);
  publisher::Moment moment() const { return {env_.now(), clock_.latest()}; }
  std::string_view stale_reason(const Topic& topic) const;
  void publish(const wire::Result& result);
  void tick();
  static void wake(Topic& topic);

  Env& env_;
  wire::Settings settings_;
  /// One for each view that the log has had.
  std::map<std::string, Topic> topics_;
  std::function<void(const wire::Result&)> observer_;
  bool was_current_ = false;
  ClusterClock clock_;
  LogFollower follower_;
  Handle timer_;
};

}  // namespace comove
