#include "system/threaded_link.hpp"

#include <atomic>
#include <boost/asio/post.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <variant>
#include <vector>

#include "base/error.hpp"
#include "system/steady_now.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;

/// Reading stops while the frames that the node has yet to take were this long on the wire.
constexpr std::size_t kMaxReadAheadBytes = 256 << 10;
/// What a message counts for besides, so that a flood of empty ones is bounded too.
constexpr std::size_t kMessageBytes = 64;

/// These are of a steady flow, whose senders expect to wait for a commit or for nothing. Results
/// and questions are not.
bool can_wait(const wire::Message& message) {
  return message.has_feed() || message.has_log() || message.has_catalog() ||
         message.has_clock_probe() || message.has_keepalive();
}

/// What the link's thread has heard.
struct News {
  std::deque<wire::Message> messages;
  std::size_t bytes = 0;
  /// Why the link closed, after those messages.
  std::optional<std::string> end;
};

/// Carries frames from the node's thread ("home") to the link's ("away"), and messages back. Each
/// method runs on one of the two, and each member belongs to one or to the mutex.
class Ferry : public std::enable_shared_from_this<Ferry> {
 public:
  using Action = std::function<void()>;

  Ferry(std::unique_ptr<MovableLink> link, const Home& home, asio::io_context& away)
      : home_(home.io),
        pacer_(home.pacer),
        shared_turn_(home.shared_turn),
        metrics_(home.metrics),
        counters_(*link),
        counted_bytes_(link->received_bytes()),
        link_(std::move(link)),
        lost_packets_(link_->lost_packets()),
        away_(&away) {}

  // At home.

  void start() {
    settle({[this](wire::Message& message) { hear(message); },
            [this](std::string_view reason) { hear_end(reason); }},
           false, *away_);
  }

  void send(wire::Frame frame) {
    if (!is_open_) return;
    metrics_.add("sent_messages", 1);
    metrics_.add("sent_bytes", frame->size());
    unsent_bytes_ += frame->size();
    order(std::move(frame));
    if (!paused_) return;
    // As on one thread, a paused link learns of its end by writing.
    const std::scoped_lock lock{mutex_};
    if (const auto& end = taken_.end ? taken_.end : posted_.end) {
      go_home([this, reason = *end] { return paused_ ? close(reason) : void(); });
    }
  }

  /// A frame is in the link's count before it leaves ours, so it is never missed.
  std::size_t backlog_bytes() const {
    const std::size_t unsent = unsent_bytes_;
    return is_open_ ? unsent + counters_.backlog_bytes() : 0;
  }
  std::uint64_t received_bytes() const {
    return is_open_ ? counters_.received_bytes() : counted_bytes_;
  }
  /// As of the call before, since only the link's thread may ask the socket.
  std::uint64_t lost_packets() {
    order([this] { lost_packets_ = std::max(lost_packets_.load(), link_->lost_packets()); });
    return lost_packets_;
  }

  bool has_unread() {
    if (!taken_.messages.empty()) return true;
    const std::scoped_lock lock{mutex_};
    return !posted_.messages.empty();
  }

  void set_paused(bool paused) {
    if (std::exchange(paused_, paused) && !paused) go_home([this] { deliver(); });
  }
  void set_max_frame_bytes(std::size_t bytes) {
    order([this, bytes] { link_->set_max_frame_bytes(bytes); });
  }
  void expect_client() {
    order([this] { link_->expect_client(); });
  }
  void move_to(asio::io_context& io) {
    order([this, &io] {
      link_->move_to(io, [this, &io](Link::Handlers own, bool was_paused) {
        settle(std::move(own), was_paused, io);
      });
    });
  }

  /// Calls on_close, if there are still handlers.
  void close(std::string_view reason) {
    order([this] { link_.reset(); });
    is_open_ = false;
    const auto last = std::exchange(handlers, nullptr);
    if (last && last->on_close) last->on_close(reason);
  }

  std::shared_ptr<const Link::Handlers> handlers;

  // On any thread.

  void slip_in(const wire::Frame& frame) {
    const std::scoped_lock lock{mutex_};
    asio::io_context& away = *away_;
    if (&away != &home_)
      go_away(away, [this, frame] { return link_ ? link_->send(frame) : void(); });
  }

 private:
  using Order = std::variant<wire::Frame, Action>;

  void go_home(auto action) {
    asio::post(home_, [self = shared_from_this(), action = std::move(action)] { action(); });
  }

  /// `action` is dropped if the link leaves `away` first. Its arrival does all that is left to do.
  void go_away(asio::io_context& away, auto action) {
    asio::post(away, [self = shared_from_this(), &away, action = std::move(action)] {
      if (self->away_ == &away) action();
    });
  }

  /// The link's thread carries these out in turn.
  void order(Order order) {
    if (!is_open_) return;
    std::unique_lock lock{mutex_};
    asio::io_context& away = *away_;
    orders_.push_back(std::move(order));
    const bool is_first = orders_.size() == 1;
    lock.unlock();
    if (&away == &home_) return obey();
    if (is_first) {
      pacer_.wake_soon(
          [self = shared_from_this(), this, &away] { go_away(away, [this] { obey(); }); });
    }
    pacer_.review();
  }

  /// The results of list views come from many judges at once, so those take a shared turn.
  void deliver(std::optional<Instant> shared_turn_ends = {}) {
    const Instant turn_ends = shared_turn_ends.value_or(steady_now() + kClientTurn);
    try {
      for (bool is_first = true; is_open_ && !paused_; is_first = false) {
        if (taken_.messages.empty() && !taken_.end) take_news();
        if (taken_.messages.empty()) return taken_.end ? close(*taken_.end) : void();
        const bool is_bulk = taken_.messages.front().has_lists();
        if ((is_bulk && !shared_turn_ends) || (!is_first && steady_now() > turn_ends)) {
          return deliver_later(is_bulk);
        }
        wire::Message message = std::move(taken_.messages.front());
        taken_.messages.pop_front();
        metrics_.add("received_messages", 1);
        if (const auto current = handlers; current && current->on_message) {
          current->on_message(message);
        }
      }
    } catch (const Error& error) {
      send(wire::encode(wire::refusal(error.what())));
      close(error.what());
    }
  }

  /// One turn waits at a time, or a busy link would take ever more of them.
  void deliver_later(bool is_bulk) {
    if (std::exchange(has_turn_, true)) return;
    const auto go_on = [self = shared_from_this()](std::optional<Instant> ends = {}) {
      self->has_turn_ = false;
      self->deliver(ends);
    };
    is_bulk ? shared_turn_.join(go_on) : asio::post(home_, go_on);
  }

  void take_news() {
    const std::uint64_t received = received_bytes();
    metrics_.add("received_bytes", received - std::exchange(counted_bytes_, received));
    {
      const std::scoped_lock lock{mutex_};
      std::swap(taken_, posted_);
      posted_.bytes = 0;
      is_home_idle_ = taken_.messages.empty();
    }
    if (taken_.bytes >= kMaxReadAheadBytes) order([this] { link_->set_paused(false); });
  }

  // Away.

  /// The last thing that a thread does with the link, which `io` serves from then on.
  void settle(Link::Handlers own, bool paused, asio::io_context& io) {
    link_->set_handlers(std::move(own));
    link_->set_paused(paused);
    const std::scoped_lock lock{mutex_};
    away_ = &io;
    go_away(io, [this] {
      post_news();
      if (link_) link_->resume();
      obey();
    });
  }

  void obey() {
    std::vector<Order> orders;
    {
      const std::scoped_lock lock{mutex_};
      orders.swap(orders_);
    }
    for (Order& order : orders) {
      if (const Action* action = std::get_if<Action>(&order)) {
        (*action)();
        continue;
      }
      const std::size_t bytes = std::get<wire::Frame>(order)->size();
      link_->send(std::get<wire::Frame>(std::move(order)));
      unsent_bytes_ -= bytes;
    }
  }

  /// What one read brought is handed over together, so that the node sees it in one turn.
  void hear(wire::Message& message) {
    if (heard_.messages.empty()) go_away(*away_, [this] { post_news(); });
    heard_.messages.push_back(std::move(message));
    heard_.bytes += link_->last_frame_bytes() + kMessageBytes;
  }

  void hear_end(std::string_view reason) {
    heard_.end = reason;
    post_news();
  }

  void post_news() {
    if (heard_.messages.empty() && !heard_.end) return;
    const bool is_urgent = heard_.end || !std::ranges::all_of(heard_.messages, can_wait);
    std::unique_lock lock{mutex_};
    std::ranges::move(heard_.messages, std::back_inserter(posted_.messages));
    posted_.bytes += std::exchange(heard_.bytes, 0);
    if (heard_.end) posted_.end = std::exchange(heard_.end, std::nullopt);
    const bool is_full = posted_.bytes >= kMaxReadAheadBytes;
    const bool was_home_idle = std::exchange(is_home_idle_, false);
    lock.unlock();
    heard_.messages.clear();
    if (link_ && is_full) link_->set_paused(true);
    if (was_home_idle) go_home([this] { deliver(); });
    if (is_urgent || is_full) pacer_.interrupt();
  }

  asio::io_context& home_;
  Pacer& pacer_;

  // Home's.
  SharedTurn& shared_turn_;
  Metrics& metrics_;
  const Link& counters_;  ///< The link, for its counts of bytes. It lasts while `is_open_`.
  std::uint64_t counted_bytes_;
  News taken_;
  bool is_open_ = true;
  bool paused_ = false;
  bool has_turn_ = false;

  // Away's.
  std::unique_ptr<MovableLink> link_;
  News heard_;

  std::atomic<std::size_t> unsent_bytes_ = 0;
  std::atomic<std::uint64_t> lost_packets_;
  std::mutex mutex_;
  /// Only the thread that runs it changes it, and holds the mutex for that.
  std::atomic<asio::io_context*> away_;
  std::vector<Order> orders_;
  News posted_;
  /// Home found nothing when it last looked, and will not look again unless it is woken.
  bool is_home_idle_ = true;
};

class FerriedLink final : public ThreadedLink {
 public:
  FerriedLink(std::shared_ptr<Ferry> ferry, std::string peer)
      : ferry_(std::move(ferry)), peer_(std::move(peer)) {
    ferry_->start();
  }
  FerriedLink(const FerriedLink&) = delete;
  FerriedLink& operator=(const FerriedLink&) = delete;
  ~FerriedLink() override {  // NOLINT(bugprone-exception-escape)
    ferry_->handlers.reset();
    ferry_->close({});
  }

  void set_handlers(Handlers handlers) override {
    ferry_->handlers = std::make_shared<const Handlers>(std::move(handlers));
  }
  void send(wire::Frame frame) override { ferry_->send(std::move(frame)); }
  std::size_t backlog_bytes() const override { return ferry_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return ferry_->received_bytes(); }
  std::uint64_t lost_packets() const override { return ferry_->lost_packets(); }
  bool has_unread() const override { return ferry_->has_unread(); }
  void set_paused(bool paused) override { ferry_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override { ferry_->set_max_frame_bytes(bytes); }
  void expect_client() override { ferry_->expect_client(); }
  void move_to(asio::io_context& io) override { ferry_->move_to(io); }
  std::function<void()> make_sender(wire::Frame frame) override {
    return [ferry = ferry_, frame = std::move(frame)] { ferry->slip_in(frame); };
  }
  std::string peer() const override { return peer_; }

 private:
  std::shared_ptr<Ferry> ferry_;
  std::string peer_;
};

}  // namespace

std::unique_ptr<ThreadedLink> make_threaded_link(std::unique_ptr<MovableLink> moved,
                                                 const Home& home, asio::io_context& away) {
  std::string peer = moved->peer();
  return std::make_unique<FerriedLink>(std::make_shared<Ferry>(std::move(moved), home, away),
                                       std::move(peer));
}

}  // namespace comove
