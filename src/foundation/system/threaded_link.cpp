#include "system/threaded_link.hpp"

#include <atomic>
#include <boost/asio/post.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "base/error.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;

/// Reading stops while the frames that the node has yet to take were this long on the wire.
constexpr std::size_t kMaxReadAheadBytes = 256 << 10;
/// What a message counts for besides, so that a flood of empty ones is bounded too.
constexpr std::size_t kMessageBytes = 64;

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
  Ferry(std::unique_ptr<MovableLink> link, asio::io_context& home, asio::io_context& away,
        Metrics& metrics)
      : home_(home),
        away_(away),
        metrics_(metrics),
        counters_(*link),
        counted_bytes_(link->received_bytes()),
        link_(std::move(link)) {}

  // At home.

  void start() {
    go(away_, [this] {
      link_->set_handlers({[this](wire::Message& message) { hear(message); },
                           [this](std::string_view reason) { hear_end(reason); }});
      link_->resume();
    });
  }

  void send(wire::Frame frame) {
    if (!is_open_) return;
    metrics_.add("sent_messages", 1);
    metrics_.add("sent_bytes", frame->size());
    unsent_bytes_ += frame->size();
    const std::scoped_lock lock{mutex_};
    if (unsent_.empty()) go(away_, [this] { pass_frames(); });
    unsent_.push_back(std::move(frame));
    // As on one thread, a paused link learns of its end by writing.
    if (const auto& end = taken_.end ? taken_.end : posted_.end; paused_ && end) {
      go(home_, [this, reason = *end] { return paused_ ? close(reason) : void(); });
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

  bool has_unread() {
    if (!taken_.messages.empty()) return true;
    const std::scoped_lock lock{mutex_};
    return !posted_.messages.empty();
  }

  void set_paused(bool paused) {
    if (std::exchange(paused_, paused) && !paused) go(home_, [this] { deliver(); });
  }

  /// Runs `action` on the link's thread, after the frames that were sent before.
  void tell_link(std::function<void(Link&)> action) {
    if (is_open_) go(away_, [this, action = std::move(action)] { action(*link_); });
  }

  /// Calls on_close, if there are still handlers.
  void close(std::string_view reason) {
    if (std::exchange(is_open_, false)) go(away_, [this] { link_.reset(); });
    const auto last = std::exchange(handlers, nullptr);
    if (last && last->on_close) last->on_close(reason);
  }

  std::shared_ptr<const Link::Handlers> handlers;

 private:
  void go(asio::io_context& where, auto action) {
    asio::post(where, [self = shared_from_this(), action = std::move(action)] { action(); });
  }

  void deliver() {
    const Instant turn_ends = std::chrono::steady_clock::now() + kClientTurn;
    try {
      while (is_open_ && !paused_) {
        if (taken_.messages.empty() && !taken_.end) take_news();
        if (taken_.messages.empty()) return taken_.end ? close(*taken_.end) : void();
        if (std::chrono::steady_clock::now() > turn_ends) return deliver_later();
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
  void deliver_later() {
    if (std::exchange(has_turn_, true)) return;
    go(home_, [this] {
      has_turn_ = false;
      deliver();
    });
  }

  void take_news() {
    const std::uint64_t received = received_bytes();
    metrics_.add("received_bytes", received - std::exchange(counted_bytes_, received));
    const std::scoped_lock lock{mutex_};
    std::swap(taken_, posted_);
    posted_.bytes = 0;
    is_home_idle_ = taken_.messages.empty();
    if (taken_.bytes >= kMaxReadAheadBytes) tell_link([](Link& link) { link.set_paused(false); });
  }

  // Away.

  void pass_frames() {
    std::vector<wire::Frame> frames;
    {
      const std::scoped_lock lock{mutex_};
      frames.swap(unsent_);
    }
    for (wire::Frame& frame : frames) {
      const std::size_t bytes = frame->size();
      link_->send(std::move(frame));
      unsent_bytes_ -= bytes;
    }
  }

  /// What one read brought is handed over together, so that the node sees it in one turn.
  void hear(wire::Message& message) {
    if (heard_.messages.empty()) go(away_, [this] { post_news(); });
    heard_.messages.push_back(std::move(message));
    heard_.bytes += link_->last_frame_bytes() + kMessageBytes;
  }

  void hear_end(std::string_view reason) {
    heard_.end = reason;
    post_news();
  }

  void post_news() {
    const std::scoped_lock lock{mutex_};
    std::ranges::move(heard_.messages, std::back_inserter(posted_.messages));
    posted_.bytes += heard_.bytes;
    if (heard_.end) posted_.end = heard_.end;
    heard_ = {};
    if (link_ && posted_.bytes >= kMaxReadAheadBytes) link_->set_paused(true);
    if (std::exchange(is_home_idle_, false)) go(home_, [this] { deliver(); });
  }

  asio::io_context& home_;
  asio::io_context& away_;

  // Home's.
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
  std::mutex mutex_;
  std::vector<wire::Frame> unsent_;
  News posted_;
  /// Home found nothing when it last looked, and will not look again unless it is woken.
  bool is_home_idle_ = true;
};

class ThreadedLink final : public Link {
 public:
  ThreadedLink(std::shared_ptr<Ferry> ferry, std::string peer)
      : ferry_(std::move(ferry)), peer_(std::move(peer)) {
    ferry_->start();
  }
  ThreadedLink(const ThreadedLink&) = delete;
  ThreadedLink& operator=(const ThreadedLink&) = delete;
  ~ThreadedLink() override {  // NOLINT(bugprone-exception-escape)
    ferry_->handlers.reset();
    ferry_->close({});
  }

  void set_handlers(Handlers handlers) override {
    ferry_->handlers = std::make_shared<const Handlers>(std::move(handlers));
  }
  void send(wire::Frame frame) override { ferry_->send(std::move(frame)); }
  std::size_t backlog_bytes() const override { return ferry_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return ferry_->received_bytes(); }
  bool has_unread() const override { return ferry_->has_unread(); }
  void set_paused(bool paused) override { ferry_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override {
    ferry_->tell_link([bytes](Link& link) { link.set_max_frame_bytes(bytes); });
  }
  void expect_client() override { ferry_->tell_link(&Link::expect_client); }
  std::string peer() const override { return peer_; }

 private:
  std::shared_ptr<Ferry> ferry_;
  std::string peer_;
};

}  // namespace

std::unique_ptr<Link> make_threaded_link(std::unique_ptr<MovableLink> moved, asio::io_context& home,
                                         asio::io_context& away, Metrics& metrics) {
  std::string peer = moved->peer();
  return std::make_unique<ThreadedLink>(
      std::make_shared<Ferry>(std::move(moved), home, away, metrics), std::move(peer));
}

}  // namespace comove
