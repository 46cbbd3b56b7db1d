#include "system/link_threads.hpp"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <optional>
#include <thread>

#include "system/sign_of_life.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;

constexpr Duration kReviewPeriod = 200ms;
/// A link's rate is a mean over about this many periods, so that a short burst moves nothing.
constexpr double kMemory = 5;
/// A node stays busy until its traffic has fallen to this share of what made it so.
constexpr double kQuietShare = 0.5;
/// A link changes threads if its neighbours carry this much more than its new ones would.
constexpr double kWorthMovingBytesPerS = 8e6;
constexpr unsigned kMaxThreads = 4;

/// The loop wakes each thread for each round of messages, so it has no more than it could fill.
unsigned count_threads(unsigned cores) { return std::clamp(cores / 2, 1U, kMaxThreads); }

}  // namespace

class LinkThreads::Thread {
 public:
  Thread()
      : thread_([this] {
          pthread_setname_np(pthread_self(), "links");
          const auto busy = asio::make_work_guard(io);
          io.run();
        }) {}
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  /// What was posted before, such as the closing of links, is done first.
  ~Thread() {  // NOLINT(bugprone-exception-escape)
    asio::post(io, [this] { io.stop(); });
  }

  asio::io_context io{1};
  double bytes_per_s = 0;

 private:
  std::jthread thread_;
};

/// Passes every call on to the link, wherever that is, and measures its traffic.
class LinkThreads::WatchedLink final : public Link {
 public:
  WatchedLink(LinkThreads& owner, std::unique_ptr<MovableLink> link)
      : owner_(owner),
        place_(owner.links_.insert(owner.links_.end(), this)),
        at_home_(std::move(link)) {}
  WatchedLink(const WatchedLink&) = delete;
  WatchedLink& operator=(const WatchedLink&) = delete;
  ~WatchedLink() override { owner_.links_.erase(place_); }

  void set_handlers(Handlers handlers) override { link().set_handlers(std::move(handlers)); }
  void send(wire::Frame frame) override {
    sent_bytes_ += frame->size();
    link().send(std::move(frame));
  }
  void send_if_held_up(const wire::Frame& frame, Duration period, Duration limit) override {
    needs_thread_ = true;
    if (thread_ == nullptr && may_move()) move_to(owner_.place_for(*this));
    if (!away_) return;
    if (!sign_) sign_.emplace(thread_->io, away_->make_sender(frame));
    sign_->renew(period, limit);
  }
  std::size_t backlog_bytes() const override { return link().backlog_bytes(); }
  std::uint64_t received_bytes() const override { return link().received_bytes(); }
  bool has_unread() const override { return link().has_unread(); }
  std::uint64_t lost_packets() const override { return link().lost_packets(); }
  void set_paused(bool paused) override { link().set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override { link().set_max_frame_bytes(bytes); }
  void expect_client() override { link().expect_client(); }
  std::string peer() const override { return link().peer(); }

  /// Call it once in each period.
  void measure() {
    const std::uint64_t bytes = sent_bytes_ + received_bytes();
    const double latest = (bytes - std::exchange(measured_bytes_, bytes)) / (kReviewPeriod / 1.0s);
    bytes_per_s_ += (latest - bytes_per_s_) / kMemory;
  }
  double bytes_per_s() const { return bytes_per_s_; }

  bool needs_thread() const { return needs_thread_; }

  /// Null while it is on the node's loop.
  Thread* thread() const { return thread_; }

  /// A caller's first message sets the limits for the rest, so none may be parsed ahead of it.
  bool may_move() const {
    return away_ || (thread_ == nullptr && at_home_->last_frame_bytes() > 0);
  }

  void move_to(Thread* thread) {
    if (thread_ != nullptr) thread_->bytes_per_s -= bytes_per_s_;
    thread_ = thread;
    if (thread_ != nullptr) thread_->bytes_per_s += bytes_per_s_;
    asio::io_context& io = thread != nullptr ? thread->io : owner_.home_.io;
    if (away_) return away_->move_to(io);
    at_home_->move_to(io, [this, &io](Handlers handlers, bool was_paused) {
      away_ = make_threaded_link(std::move(at_home_), owner_.home_, io);
      away_->set_handlers(std::move(handlers));
      away_->set_paused(was_paused);
    });
  }

 private:
  Link& link() const { return at_home_ ? static_cast<Link&>(*at_home_) : *away_; }

  LinkThreads& owner_;
  std::list<WatchedLink*>::iterator place_;
  /// Exactly one of these two is set.
  std::unique_ptr<MovableLink> at_home_;
  std::unique_ptr<ThreadedLink> away_;
  Thread* thread_ = nullptr;
  bool needs_thread_ = false;
  std::optional<SignOfLife> sign_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t measured_bytes_ = 0;
  double bytes_per_s_ = 0;
};

LinkThreads::LinkThreads(Env& env, const Home& home, double busy_bytes_per_s)
    : env_(env),
      home_(home),
      busy_bytes_per_s_(busy_bytes_per_s),
      reviewer_(env.every(kReviewPeriod, [this] { review(); })) {}

// A link may be on its way from any thread to any other, so all close theirs before one ends.
LinkThreads::~LinkThreads() {  // NOLINT(bugprone-exception-escape)
  for (const auto& thread : threads_) asio::post(thread->io, asio::use_future).wait();
}

std::unique_ptr<Link> LinkThreads::watch(std::unique_ptr<MovableLink> link) {
  return std::make_unique<WatchedLink>(*this, std::move(link));
}

void LinkThreads::review() {
  double bytes_per_s = 0;
  std::size_t moved = 0;
  for (const auto& thread : threads_) thread->bytes_per_s = 0;
  for (WatchedLink* link : links_) {
    link->measure();
    bytes_per_s += link->bytes_per_s();
    if (link->thread() == nullptr) continue;
    link->thread()->bytes_per_s += link->bytes_per_s();
    ++moved;
  }
  env_.metrics().set("threaded_links", moved);
  is_busy_ = bytes_per_s >= busy_bytes_per_s_ * (is_busy_ ? kQuietShare : 1);
  home_.pacer.set_busy(is_busy_);
  for (WatchedLink* link : links_) {
    if (!link->may_move()) continue;
    if (Thread* best = place_for(*link); best != link->thread()) link->move_to(best);
  }
}

/// So a link that carries much soon has a thread to itself, and the rest share few.
LinkThreads::Thread* LinkThreads::place_for(const WatchedLink& link) {
  if (!is_busy_ && !link.needs_thread()) return nullptr;
  Thread& best = least_busy_thread();
  Thread* own = link.thread();
  const bool stays = own != nullptr && own->bytes_per_s - link.bytes_per_s() <
                                           best.bytes_per_s + kWorthMovingBytesPerS;
  return stays ? own : &best;
}

LinkThreads::Thread& LinkThreads::least_busy_thread() {
  if (threads_.empty()) {
    threads_.resize(count_threads(env_.cores()));
    for (auto& thread : threads_) thread = std::make_unique<Thread>();
  }
  return **std::ranges::min_element(threads_, {}, &Thread::bytes_per_s);
}

}  // namespace comove
