#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/log_follower.hpp"
#include "cluster/cluster.hpp"
#include "roles/publisher/bulletin.hpp"
#include "roles/publisher/list_topics.hpp"
#include "roles/publisher/outlook.hpp"
#include "roles/publisher/usher.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Follows the log's results, and issues bulletins, from which other threads serve the screens and
/// answer requests. So nothing else that a publisher does can hold up a result.
///
/// The settings come from the log alone, never from the cluster file, which may be older. They
/// create and destroy each view's state.
class Publisher final : public Role {
 public:
  /// How many steps of each view's outlines are kept for history.
  static constexpr int kOutlineSteps = 3600;

  Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec);

  /// For our own thread. It always has the newest bulletin.
  const publisher::Outlook& outlook() const { return outlook_; }

  /// `on_bulletin` is called after each new one, which is at least ten times a second.
  [[nodiscard]] Handle follow(std::function<void()> on_bulletin);

  /// Takes up new watches at once, and not at the next tick.
  void take_watches() { lists_.take_watches(); }

  /// Adds `note` to the detail of its status. The others are for NodeStatus's own fields.
  void set_alerting(const std::string& note, const std::string& trouble,
                    const std::string& stopped_rules) {
    note_ = note;
    alert_trouble_ = trouble;
    stopped_rules_ = stopped_rules;
  }

  /// Has another publisher's questions about the index answered. Each reply is to be called on our
  /// own thread, and does nothing once its caller has gone.
  using IndexAnswerer = std::function<void(std::string, std::function<void(std::string)> reply)>;
  void serve_index(IndexAnswerer answer) { answer_index_ = std::move(answer); }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;

  /// It is ready only while every whole-market view has a current whole result. So a new
  /// cluster's publishers are not ready until quotes come.
  void describe(wire::NodeStatus& status) const override;

 private:
  /// Null unless it is in force or has been removed.
  publisher::Topic* find_any(const std::string& view);
  publisher::Topic new_topic(const std::string& view);
  publisher::Moment moment() const { return {env_.now(), clock_.latest()}; }
  /// Which views are stale in that form, and why. Empty if none is.
  std::string trouble(publisher::Form form) const;
  void apply(const wire::Settings& settings);
  void rewind();
  void publish(const wire::Result& result);
  void publish(const wire::GraphReport& report);
  void issue();
  void count_graph(const wire::GraphReport& report);
  void tick();
  void accept_asker(std::unique_ptr<Link> link);

  Env& env_;
  publisher::Bulletin state_;
  std::shared_ptr<publisher::BulletinBoard> board_;
  publisher::Outlook outlook_;
  std::vector<std::weak_ptr<std::function<void()>>> listeners_;
  std::uint64_t topics_made_ = 0;
  /// The views whose newest result says that it is.
  std::set<std::string> unaided_;
  std::string logged_trouble_;
  Instant had_quorum_at_ = env_.now();
  std::string note_;
  std::string alert_trouble_;
  std::string stopped_rules_;
  ClusterClock clock_;
  publisher::ListTopics lists_;
  publisher::Usher usher_;
  LogFollower follower_;
  IndexAnswerer answer_index_;
  std::list<std::shared_ptr<Link>> askers_;
  Handle timer_;
};

}  // namespace comove
