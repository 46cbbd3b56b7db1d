#pragma once

#include <utility>

#include <boost/asio/steady_timer.hpp>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/wall_lead.hpp"
#include "screen/address.hpp"
#include "screen/lean.hpp"
#include "screen/merger.hpp"
#include "system/system_env.hpp"

namespace comove::screen {

/// Where each of the cluster's publishers serves screens, in file order.
std::vector<Address> publisher_addresses(const Cluster& cluster);

/// A screen: it keeps WebSockets to the cluster's publishers, replaces those that fail or send it
/// elsewhere, and shows one ordered stream (see Merger). It may not be destroyed from inside its
/// own handlers.
class Client {
 public:
  struct Options {
    /// Empty for the view that is the cluster's first when we first hear from it.
    std::string view;
    std::optional<Version> after;
    /// Tried in turn, starting with number `first`, or for a list view as order_for() has them. The
    /// links keep to different zones.
    std::vector<Address> publishers;
    std::size_t first = 0;
    /// How many publishers to listen to at once. With two, losing one costs no time at all. With
    /// one, another is tried beside it while no result comes, and the quicker is kept.
    std::size_t links = 2;
    /// Whether to ask for the lean stream. The handlers get full lists of members either way.
    bool lean = true;
    /// Whether to take each result as soon as its groups are known. That is 30 ms sooner at 4,000
    /// instruments, and 200 at 40,000. It is off because the result then lacks `edges` and
    /// `digest`, which follow in a `graph` message. Turn it on to show groups
    /// (journal/two-messages.md).
    bool groups_first = false;
    /// Clients on one thread may share it.
    std::shared_ptr<Expander> expander = std::make_shared<Expander>();
    /// For a thread that plays many screens. What comes on a link that is behind the other is read
    /// only once a wait for this timer is cancelled, so no screen waits for another's second copy.
    boost::asio::steady_timer* copies = nullptr;
  };

  /// The arguments are valid only during the call. Any but the first may be empty.
  struct Handlers {
    /// Results, skips, graphs and stale messages, to be shown in this order.
    std::function<void(const Message&)> on_message;
    /// Each message, with its text as it came, before on_message.
    std::function<void(std::size_t link, const Address&, std::string_view text, const Message&)>
        on_arrival;
    /// A connection or an attempt has ended, and another follows. `refused` means that this
    /// publisher rejected the request itself (the token, the view, the cluster) and that no other
    /// serves it, so trying again is futile.
    std::function<void(const Address&, std::string_view reason, bool refused)> on_close;
    /// A connection has brought its first message, or such a one has ended.
    std::function<void(std::size_t link, bool is_up)> on_link;
    /// A link has left for another publisher, as it was asked to. That is no end of a connection.
    std::function<void()> on_move;
  };

  /// `env` and `cluster` outlive this.
  Client(SystemEnv& env, const Cluster& cluster, Options options, Handlers handlers);
  ~Client();

  /// The view that it follows. Empty if none was named, until a publisher has said which is first.
  const std::string& view() const { return merger_.view(); }

 private:
  class Connection;
  struct Slot {
    std::size_t publisher = 0;
    /// Its first choice.
    std::size_t home = 0;
    std::size_t failures = 0;
    bool is_up = false;
    /// It has found no publisher listening, so where it is now is chance.
    bool is_adrift = false;
    /// No publisher has the log, so it tries them slowly until the other link's has.
    bool awaits_log = false;
    /// It is to dial once no other link is calling.
    bool is_held = false;
    /// A screen with one link has a second slot, which is mostly unused.
    bool is_unused = false;
    std::shared_ptr<Connection> connection;
    Handle retry;
  };

  /// While no link is up they call one at a time, so all screens of a crowd get one link first.
  void dial_in_turn(std::size_t link);
  void dial_held();
  void dial(std::size_t link);
  /// Its publisher listens. False if the link starts afresh instead.
  bool note_answer(std::size_t link);
  void set_up(std::size_t link, bool is_up);
  /// The link's number for the handlers and the publisher.
  std::size_t number_of(std::size_t link) const { return link % options_.links; }
  /// Whether a screen with one link is trying a second.
  bool is_trying_two() const;
  void try_second();
  void put_aside(std::size_t link);
  Duration retry_pause();
  void receive(std::size_t link, std::string_view text);
  void drop(std::size_t link, std::string_view reason, bool refused = false);
  void move(std::size_t link, const std::vector<std::string>& addresses);
  /// The publishers of the other links.
  std::vector<std::size_t> taken_beside(std::size_t link) const;
  void probe(std::size_t link);
  /// The monotonic clock with the wall clock's forward jumps. If that was merely set, results are
  /// taken for late until a publisher has told the time again.
  Instant read_clock();
  void go_home_after_outage(std::size_t link);
  void notice_pause();
  void check();

  SystemEnv& env_;
  const Cluster& cluster_;
  Options options_;
  Handlers handlers_;
  /// Of each of the publishers.
  std::vector<std::string> zones_;
  std::vector<Slot> slots_;
  /// The publishers that have failed since any last sent a message, and the last to refuse us.
  std::set<std::size_t> failed_;
  std::optional<std::pair<Address, std::string>> refusal_;
  Merger merger_;
  /// The result after which a second link was last tried.
  std::optional<Version> tried_after_;
  WallLead wall_lead_{env_};
  Duration unseen_pauses_{};
  Instant ran_at_ = env_.now();
  Handle timer_;
};

}  // namespace comove::screen
