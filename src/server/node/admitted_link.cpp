#include "node/admitted_link.hpp"

#include <utility>

#include "runtime/dialer.hpp"

namespace comove {
namespace {

// A caller that probes without reading gets no further answers past this.
constexpr std::size_t kMaxProbeBacklogBytes = 1 << 20;
// A gateway without a seat that no peer has corrected by then has truly been replaced.
constexpr Duration kVettingWait = 3s;

class AdmittedLink final : public Link {
 public:
  AdmittedLink(Env& env, const Role& role, std::unique_ptr<Link> link, Handle seat, bool tells_log)
      : env_(env),
        role_(role),
        tells_log_(tells_log),
        owes_log_(tells_log),
        link_(std::move(link)),
        seat_(std::move(seat)) {
    watch(0ms);
  }

  void set_handlers(Handlers handlers) override {
    link_->set_handlers({[this, next = std::move(handlers.on_message)](wire::Message& message) {
                           if (message.has_clock_probe()) return answer(message);
                           if (!message.has_keepalive() && next) next(message);
                         },
                         std::move(handlers.on_close)});
  }

  using Link::send;
  void send(wire::Frame frame) override {
    if (owes_log_) tell_log();
    last_sent_ = env_.now();
    link_->send(std::move(frame));
  }

  std::size_t backlog_bytes() const override { return link_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return link_->received_bytes(); }
  bool has_unread() const override { return link_->has_unread(); }
  void set_paused(bool paused) override { link_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override { link_->set_max_frame_bytes(bytes); }
  void expect_client() override { link_->expect_client(); }
  std::string peer() const override { return link_->peer(); }

 private:
  void watch(Duration delay) {
    timer_ = env_.after(delay, [this] {
      tell_roster();
      const Duration left = last_sent_ + kKeepalivePeriod - env_.now();
      if (left > 0ms) return watch(left);
      if (backlog_bytes() == 0) {
        wire::Message message;
        message.mutable_keepalive();
        send(message);
      }
      watch(kKeepalivePeriod);
    });
  }

  void tell_log() {
    const std::optional<wire::LogTag> tag = role_.log_tag();
    if (!tag) return;
    owes_log_ = false;
    wire::Message message;
    *message.mutable_keepalive()->mutable_log() = *tag;
    link_->send(message);
  }

  void tell_roster() {
    const auto roster = role_.roster();
    if (!roster || told_ == roster) return;
    // A caller that is told of no eras could never give up the roster of an abandoned folder.
    if (!tells_log_ && !role_.log_tag() && env_.now() < opened_at_ + kVettingWait) return;
    told_ = roster;
    wire::Message message;
    *message.mutable_keepalive()->mutable_roster() = *roster;
    send(message);
  }

  void answer(wire::Message& probe) {
    if (backlog_bytes() > kMaxProbeBacklogBytes) return;
    wire::Message reply;
    reply.mutable_clock_probe()->set_sent_ns(probe.clock_probe().sent_ns());
    const UnixNanos wall = env_.wall_clock();
    reply.mutable_clock_probe()->set_wall_ns(count(wall));
    reply.mutable_clock_probe()->set_is_borne_out(role_.bears_out(wall));
    reply.mutable_clock_probe()->set_seats(role_.seats());
    send(reply);
  }

  Env& env_;
  const Role& role_;
  bool tells_log_;
  bool owes_log_;
  std::shared_ptr<const wire::Roster> told_;
  std::unique_ptr<Link> link_;
  Handle seat_;
  Instant opened_at_ = env_.now();
  Instant last_sent_ = env_.now() - kKeepalivePeriod;
  Handle timer_;
};

}  // namespace

std::unique_ptr<Link> make_admitted_link(Env& env, const Role& role, std::unique_ptr<Link> link,
                                         Handle seat, bool tells_log) {
  return std::make_unique<AdmittedLink>(env, role, std::move(link), std::move(seat), tells_log);
}

}  // namespace comove
