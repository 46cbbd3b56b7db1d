#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "events/recent.hpp"
#include "roles/publisher/channel.hpp"
#include "roles/publisher/dispatcher.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Follows the log's results and hands them to screens.
///
/// Screens pull. Nothing is queued for one: its next message is made when it can be written, so the
/// age in it is the age at that moment, and a publisher that has gone stale meanwhile says so
/// instead.
///
/// The settings come from the log alone, never from the cluster file, which may be older. They
/// create and destroy each view's state. A screen's subscription outlasts that state.
class Publisher final : public Role {
  struct Topic;

 public:
  /// How many steps of each view's outlines are kept for history.
  static constexpr int kOutlineSteps = 3600;

  /// One screen's stream. Drop it to leave. It may outlive the publisher, but not be used then.
  class Subscription : public publisher::Dispatcher::Screen {
   public:
    Subscription(Publisher& publisher, std::string view, std::optional<Version> after,
                 std::function<void()> wake);

    /// The message to write now, if any. Call it at the start, when woken, and after each write,
    /// but only when the connection can take a message at once.
    std::optional<publisher::Outgoing> next();

    /// The screen has asked for the time. A later next() answers.
    void probe() { probed_ = true; }

    /// Adds `settings` and `rewound` messages to the stream. Call it before the first next().
    void tell_settings() { tells_settings_ = true; }

    /// Lets results be sent as edits of the one before.
    void make_lean() { lean_ = true; }

    /// Sends each result as soon as its groups are known, and a `graph` message later. Those of the
    /// versions after `graphs_after` are sent even if the stream starts later. Call it before the
    /// first next().
    void take_groups_first(std::optional<Version> graphs_after = {});

    /// The screen has taken all that was written to it, so whatever it lacks is our doing.
    void excuse();

    /// The screen has another connection, so this one waits its turn for each result.
    void make_spare() { spare_ = true; }

    /// Whether it began before the settings were known, and they turned out to lack its view. The
    /// screen should be made to ask again, so that it can be refused if there never was such a
    /// view.
    bool is_unfounded() const { return unfounded_; }

   private:
    friend class Publisher;

    /// Follows the view's state as it is created and destroyed.
    void attach();
    std::optional<publisher::Outgoing> notice();
    std::optional<publisher::Outgoing> news(const publisher::Moment& moment);
    /// For a view that has been removed, skips the versions that it was still in force for.
    std::optional<publisher::Outgoing> skip_to_end();
    std::optional<publisher::Outgoing> stale(const publisher::Moment& moment);

    Publisher& publisher_;
    /// If it was not named, it is empty until the settings are known. Then it never changes.
    std::string view_;
    /// Null while the view has none. That of a removed view is kept until we have had its results.
    std::shared_ptr<const Topic> topic_;
    publisher::Channel::Cursor cursor_;
    Instant last_sent_;
    /// The reason that the screen was given, for as long as we are stale.
    std::optional<std::string_view> told_stale_;
    /// The publisher's counts of these, as far as the screen has been told.
    std::uint64_t settings_told_ = 0;
    std::uint64_t rewinds_told_ = 0;
    bool tells_settings_ = false;
    bool lean_ = false;
    bool spare_ = false;
    bool probed_ = false;
    bool unfounded_ = false;
  };

  struct Latest {
    bool stale = false;
    /// A result or a stale message.
    std::string json;
  };

  Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec);

  /// The settings in force. Empty until the log has been heard.
  const std::optional<wire::Settings>& settings() const { return settings_; }

  /// Whether it is linked to the log and has heard the time from a majority.
  bool has_quorum() const { return follower_.is_connected() && clock_.latest(); }

  /// How often the log has lost what it had delivered. Whatever was read before then may be wrong.
  std::uint64_t rewinds() const { return rewinds_; }

  /// An empty `view` means the first, now or when the settings become known. A view that is not in
  /// force gives a stale stream until it is. `wake` is called whenever next() may have something
  /// new. For a new result, the node's thread and a few helpers wake different screens at once, and
  /// nothing else runs meanwhile. So `wake` may touch only its own screen and subscription.
  /// Throws Error if `after` lies in the future, where the screen would wait in vain.
  std::shared_ptr<Subscription> subscribe(const std::string& view, std::optional<Version> after,
                                          std::function<void()> wake);

  Latest latest(const std::string& view, publisher::Form form = publisher::Form::kWhole) const;

  /// The newest version of the view that has been heard of, or 0; whether its groups are current;
  /// and whether they are also recent enough not to be late for that reason alone.
  Version newest(const std::string& view) const;
  bool is_current(const std::string& view) const;
  bool is_live(const std::string& view) const;

  /// The newest version that has been heard of and is not waiting for its graph, or 0.
  Version newest_whole(const std::string& view) const;

  /// For a view that has been removed: the lineage that a result would have had at the first
  /// version without the view. Null for any other, and if the gateways have forgotten.
  const events::Lineage* ending(const std::string& view) const;

  /// The outlines of the view's newest results. Null unless the view is in force.
  events::Recent* recent(const std::string& view);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;

  /// It is ready only while every view in force has a current whole result. So a new cluster's
  /// publishers are not ready until quotes come.
  void describe(wire::NodeStatus& status) const override;

 private:
  struct Topic {
    publisher::Channel channel;
    events::Recent recent;
    bool in_force = true;
    /// What its newest result says.
    bool unaided = false;
  };

  std::shared_ptr<Topic> find(const std::string& view) const;
  publisher::Moment moment() const { return {env_.now(), clock_.latest()}; }
  std::string_view stale_reason(const Topic* topic, publisher::Form form) const;
  /// Which views are stale and why. Empty if none is.
  std::string trouble() const;
  void apply(const wire::Settings& settings);
  void rewind();
  void publish(const wire::Result& result);
  void publish(const wire::GraphReport& report);
  /// Wakes the view's screens, for new groups or a new graph or both.
  void announce(const std::string& view, bool has_groups, bool has_graph);
  void count_graph(const wire::GraphReport& report, const Topic& topic);
  void tick();

  Env& env_;
  std::string cluster_id_;
  std::optional<wire::Settings> settings_;
  std::uint64_t settings_changes_ = 0;
  std::uint64_t rewinds_ = 0;
  /// One for each view in force.
  std::map<std::string, std::shared_ptr<Topic>> topics_;
  std::map<std::string, events::Lineage> endings_;
  std::string logged_trouble_;
  /// Counted by any writer, and passed on to the metrics at each tick.
  std::atomic<std::uint32_t> late_results_ = 0;
  std::atomic<std::uint32_t> skip_notices_ = 0;
  publisher::Dispatcher screens_;
  ClusterClock clock_;
  LogFollower follower_;
  Handle timer_;
};

}  // namespace comove
