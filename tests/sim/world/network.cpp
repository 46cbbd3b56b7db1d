#include "sim/world/network.hpp"

#include <algorithm>
#include <deque>
#include <optional>

#include "base/error.hpp"
#include "sim/world/world.hpp"
#include "wire/client_frame.hpp"
#include "wire/folded.hpp"

namespace comove::sim {
namespace {

constexpr std::size_t kLongResult = 256;

constexpr Duration kRetryAfterCut = 40ms;
/// What the two kernels hold before a sender sees a backlog.
constexpr std::size_t kSocketBufferBytes = 128 << 10;

}  // namespace

/// One end of a connection, and everything that is on its way to that end.
class Network::End : public std::enable_shared_from_this<End> {
 public:
  End(Network& network, Machine& owner, std::size_t max_bytes)
      : machine(owner), max_frame_bytes(max_bytes), network_(network), world_(network.world_) {}

  /// Queues a frame for this end. A null frame is the peer's close.
  void carry(wire::Frame frame, Duration extra = Duration{0}) {
    if (closed) return;
    waiting_bytes += frame ? frame->size() : 0;
    const Duration delay = network_.draw_delay(peer_host, machine.host(), &lost_frames) + extra +
                           network_.enqueue(peer_host, frame ? frame->size() : 0);
    inbox_.push_back({world_.elapsed() + delay, std::move(frame)});
    pump();
  }

  void send(wire::Frame frame) const {
    if (const auto other = peer.lock(); other && !closed) other->carry(std::move(frame));
  }

  /// Stops this end, and lets the peer find out after `extra`.
  void close(Duration extra = Duration{0}) {
    if (std::exchange(closed, true)) return;
    inbox_.clear();
    waiting_bytes = 0;
    if (const auto other = peer.lock()) other->carry(nullptr, extra);
  }

  /// Keeps only the first `frames` of what is on its way.
  void lose_after(std::size_t frames) {
    for (; inbox_.size() > frames; inbox_.pop_back()) {
      waiting_bytes -= inbox_.back().frame ? inbox_.back().frame->size() : 0;
    }
  }

  void pump(Duration at_least = Duration{0}) {
    if (pumping_ || paused || !established || inbox_.empty()) return;
    pumping_ = true;
    machine.schedule(std::max(at_least, inbox_.front().due - world_.elapsed()),
                     [self = shared_from_this()] { self->arrive(); });
  }

  bool has_unread() const {
    return !is_withheld_ && !inbox_.empty() && inbox_.front().due < world_.elapsed() &&
           !network_.is_cut(peer_host, machine.host());
  }

  /// What the link's thread does while the node's is held up.
  void show_life() {
    if (!sign.frame || std::exchange(is_showing_life_, true)) return;
    world_.after(std::max<Duration>(sign.due - world_.elapsed(), 0s), [self = shared_from_this()] {
      const Duration now = self->world_.elapsed();
      self->is_showing_life_ = false;
      if (self->closed || !self->machine.is_paused() || now >= self->sign.ends) return;
      if (now >= self->sign.due) {
        if (!self->machine.stands_still()) self->send(self->sign.frame);
        self->sign.due = now + self->sign.period;
      }
      self->show_life();
    });
  }

  struct Sign {
    wire::Frame frame;
    Duration period{};
    Duration due{};
    Duration ends{};
  } sign;
  Machine& machine;
  std::size_t max_frame_bytes;
  std::string peer_host;
  std::weak_ptr<End> peer;
  std::shared_ptr<const Link::Handlers> handlers;
  std::size_t waiting_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t lost_frames = 0;
  bool established = true;
  bool expects_client = false;
  bool paused = false;
  bool closed = false;

 private:
  struct Packet {
    Duration due;
    wire::Frame frame;
  };

  void arrive() {
    pumping_ = false;
    if (paused || inbox_.empty()) return;
    if (network_.is_cut(peer_host, machine.host()))
      return pump(world_.between(1ms, kRetryAfterCut));
    const wire::Frame frame = inbox_.front().frame;
    if (!frame) return end("closed by the peer");

    wire::Message message;
    const std::size_t size = frame->size() - wire::kFrameHeaderBytes;
    invariant(message.ParseFromString(frame->substr(wire::kFrameHeaderBytes)), "frames parse");
    is_withheld_ = network_.inspector && !network_.inspector(peer_host, machine.host(), message);
    if (is_withheld_) return pump(1ms);
    // A real link gives a long result folded.
    if (message.archive().has_result() && size >= kLongResult) {
      wire::fold(*message.mutable_archive()->mutable_result());
    }
    inbox_.pop_front();
    waiting_bytes -= frame->size();
    received_bytes += frame->size();
    pump();
    if (message.has_refusal()) return end(std::string(kRefusedPrefix) + message.refusal().reason());
    try {
      if (size > max_frame_bytes) throw Error("a frame of {} bytes is over the limit", size);
      if (expects_client) wire::check_client_frame(frame->substr(wire::kFrameHeaderBytes));
      if (const auto current = handlers; current && current->on_message)
        current->on_message(message);
    } catch (const Error& error) {
      send(wire::encode(wire::refusal(error.what())));
      end(error.what());
    }
  }

  void end(std::string_view reason) {
    close();
    const auto last = std::exchange(handlers, nullptr);
    if (last && last->on_close) last->on_close(reason);
  }

  Network& network_;
  World& world_;
  std::deque<Packet> inbox_;
  bool pumping_ = false;
  bool is_showing_life_ = false;
  bool is_withheld_ = false;  ///< By the inspector, which stands for the network.
};

class Network::EndLink final : public Link {
 public:
  EndLink(World& world, std::shared_ptr<End> end) : world_(world), end_(std::move(end)) {}
  EndLink(const EndLink&) = delete;
  EndLink& operator=(const EndLink&) = delete;

  ~EndLink() override {  // NOLINT(bugprone-exception-escape)
    end_->handlers.reset();
    const auto other = end_->peer.lock();
    if (other && !end_->closed && !end_->machine.is_up())
      other->lose_after(world_.random().below(4));
    end_->close(end_->machine.is_losing_power() ? world_.between(0s, 5s) : 0s);
  }

  void set_handlers(Handlers handlers) override {
    end_->handlers = std::make_shared<const Handlers>(std::move(handlers));
  }

  void send(wire::Frame frame) override {
    invariant(backlog_bytes() < kMaxBacklogBytes, "no simulated sender floods a link");
    end_->send(std::move(frame));
  }

  void send_if_held_up(const wire::Frame& frame, Duration period, Duration limit) override {
    end_->sign = {frame, period, world_.elapsed() + period, world_.elapsed() + limit};
  }

  std::size_t backlog_bytes() const override {
    const auto other = end_->peer.lock();
    return other ? std::max(other->waiting_bytes, kSocketBufferBytes) - kSocketBufferBytes : 0;
  }

  std::uint64_t received_bytes() const override { return end_->received_bytes; }
  bool has_unread() const override { return end_->has_unread(); }

  std::uint64_t lost_packets() const override {
    const auto other = end_->peer.lock();
    return other ? other->lost_frames + end_->lost_frames : 0;
  }

  void set_paused(bool paused) override {
    end_->paused = paused;
    end_->pump();
  }

  void set_max_frame_bytes(std::size_t bytes) override { end_->max_frame_bytes = bytes; }
  void expect_client() override { end_->expects_client = true; }
  std::string peer() const override { return end_->peer_host; }

 private:
  World& world_;
  std::shared_ptr<End> end_;
};

void Network::heal() {
  cuts_.clear();
  isolated_.clear();
}

void Network::note_held_up(const std::string& host) {
  for (const auto& weak : ends_[host]) {
    if (const auto end = weak.lock()) end->show_life();
  }
}

void Network::reset_connections(const std::string& host) {
  for (const auto& weak : ends_[host]) {
    const auto near = weak.lock();
    if (!near) continue;
    for (const auto& end : {near, near->peer.lock()}) {
      if (!end) continue;
      end->peer.reset();
      end->lose_after(0);
      end->carry(nullptr);
    }
  }
}

std::unique_ptr<Link> Network::connect(Machine& from, const Address& to) {
  const auto near = make_end(from, wire::kMaxFrameBytes);
  const auto far = make_end(world_.machine(to.host), wire::kMaxHelloBytes);
  near->peer = far;
  near->peer_host = to.host;
  far->peer = near;
  far->peer_host = from.host();
  far->established = false;

  struct Handshake {
    void operator()() const {
      World& world = network.world_;
      const std::string& host = far->machine.host();
      if (near->closed) return;
      if (network.is_cut(far->peer_host, host) || network.is_cut(host, far->peer_host) ||
          far->machine.is_paused()) {
        return world.after(world.between(1ms, kRetryAfterCut), *this);
      }
      const auto on_accept = network.listeners_[to].lock();
      if (!on_accept) return far->close();
      far->established = true;
      (*on_accept)(std::make_unique<EndLink>(world, far));
      far->pump();
    }
    Network& network;
    Address to;
    std::shared_ptr<End> near;
    std::shared_ptr<End> far;
  };
  world_.after(2 * draw_delay(from.host(), to.host), Handshake{*this, to, near, far});
  return std::make_unique<EndLink>(world_, near);
}

Handle Network::listen(const Address& address, OnAccept on_accept) {
  if (!listeners_[address].expired())
    throw Error("cannot listen on {}: in use", to_string(address));
  auto listener = std::make_shared<OnAccept>(std::move(on_accept));
  listeners_[address] = listener;
  return listener;
}

bool Network::is_cut(const std::string& from, const std::string& to) const {
  if (from == to || (cuts_.empty() && isolated_.empty())) return false;
  return isolated_.contains(from) || isolated_.contains(to) || cuts_.contains({from, to});
}

Duration Network::draw_delay(const std::string& from, const std::string& to,
                             std::uint64_t* losses) {
  if (from == to) return 10us;
  Duration delay = world_.between(conditions.min_delay, conditions.max_delay);
  double loss = conditions.loss;
  for (const auto& [host, extra] : conditions.extra_loss) {
    if (host == from || host == to) loss += extra;
  }
  if (loss > 0 && world_.random().chance(loss)) {
    delay += conditions.retransmission;
    if (losses != nullptr) ++*losses;
  }
  for (const auto& [host, extra] : conditions.extra_delay) {
    if (host == from || host == to) delay += extra;
  }
  return conditions.distance ? delay + conditions.distance(from, to) : delay;
}

Duration Network::enqueue(const std::string& from, std::size_t bytes) {
  const auto rate = conditions.bytes_per_s.find(from);
  if (rate == conditions.bytes_per_s.end()) return {};
  Duration& drains_at = drains_at_[from];
  drains_at = std::max(drains_at, world_.elapsed()) +
              std::chrono::duration_cast<Duration>(1.0s * bytes / rate->second);
  return drains_at - world_.elapsed();
}

std::shared_ptr<Network::End> Network::make_end(Machine& machine, std::size_t max_frame_bytes) {
  auto end = std::make_shared<End>(*this, machine, max_frame_bytes);
  auto& known = ends_[machine.host()];
  std::erase_if(known, [](const auto& weak) { return weak.expired(); });
  known.push_back(end);
  return end;
}

}  // namespace comove::sim
