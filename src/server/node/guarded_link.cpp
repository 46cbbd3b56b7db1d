#include "node/guarded_link.hpp"

#include <utility>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "node/wire_rules.hpp"

namespace comove {
namespace {

using users::Event;

constexpr std::string_view kEnded = "the token has been revoked, or has expired";
/// A caller that asks without reading the answers loses its link past this.
constexpr std::size_t kMaxBacklogBytes = 1 << 20;

/// Apart from the link, which its handlers may destroy.
struct Guard {
  users::Registry& registry;
  const Role& role;
  users::Caller caller;
  /// Not to be used once the role has had a message.
  Link& link;
  std::string peer;
  /// Producers and operators repeat themselves, and an export is many queries.
  std::string last_audited;

  void audit(Event event, std::string what) {
    if (what == last_audited) return;
    registry.audit(caller, event, fmt::format("{} (from {})", what, peer));
    last_audited = std::move(what);
  }

  bool allows(const wire::Message& message) {
    if (caller.is_revocable() && !registry.confirm(caller)) throw Error("{}", kEnded);
    const Need need = need_of(message);
    if (may(caller, need.action, need.thing)) return true;
    if (cannot_tell(caller, need.action, need.thing)) {
      refuse(message, "this gateway cannot tell now whether the token still holds");
    } else {
      audit(Event::kRefusal, std::string(refusal_of(need.action)));
      refuse(message, std::string(refusal_of(need.action)));
    }
    return false;
  }

  /// A query is declined, so that its sender asks the next gateway. All else ends the link.
  void refuse(const wire::Message& message, const std::string& reason) const {
    wire::Message answer;
    if (message.archive().has_query() && link.backlog_bytes() < kMaxBacklogBytes) {
      answer.mutable_archive()->mutable_page()->set_id(message.archive().query().id());
      answer.mutable_archive()->mutable_page()->set_error(reason);
      return link.send(answer);
    }
    if (message.has_feed()) {
      // A producer takes one gateway's refusal for a reason to try again.
      answer.mutable_feed()->mutable_notice()->set_text(reason);
      answer.mutable_feed()->mutable_notice()->set_fatal(true);
      link.send(answer);
    }
    throw Error("{}", reason);
  }

  bool leads() const {
    wire::NodeStatus status;
    role.describe(status);
    return status.leader();
  }

  void pass(wire::Message& message, const std::function<void(wire::Message&)>& next) {
    if (!allows(message)) return;
    if (message.archive().query().kind() == wire::Query::RECORDS) audit(Event::kExport, "quotes");
    if (message.feed().has_split()) {
      audit(Event::kChange, "announced a split of " + message.feed().split().symbol());
    }
    if (message.feed().open().existing()) {
      audit(Event::kChange, "asked to retire line " + message.feed().open().line());
    }
    if (!message.archive().has_settings() || !leads()) return next(message);
    std::string what = "proposed " + format_settings(message.archive().settings());
    next(message);
    // The gateway takes the message if it sends it back with a refusal.
    if (message.archive().has_settings()) audit(Event::kChange, std::move(what));
  }
};

class GuardedLink final : public Link {
 public:
  GuardedLink(users::Registry& registry, const Role& role, std::unique_ptr<Link> link,
              users::Caller caller)
      : guard_(
            std::make_shared<Guard>(Guard{registry, role, std::move(caller), *link, link->peer()})),
        link_(std::move(link)) {
    if (!guard_->caller.is_revocable()) return;
    registry.watch(
        alive_, guard_->caller, [](const auto&) { return true; }, [this] { cut(); });
  }

  void set_handlers(Handlers handlers) override {
    on_close_ = handlers.on_close;
    link_->set_handlers(
        {[guard = guard_, next = std::move(handlers.on_message)](wire::Message& message) {
           if (next) std::shared_ptr(guard)->pass(message, next);
         },
         std::move(handlers.on_close)});
  }

  using Link::send;
  void send(wire::Frame frame) override {
    if (alive_) link_->send(std::move(frame));
  }

  std::size_t backlog_bytes() const override { return link_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return link_->received_bytes(); }
  void set_paused(bool paused) override { link_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override { link_->set_max_frame_bytes(bytes); }
  void expect_client() override { link_->expect_client(); }
  std::string peer() const override { return link_->peer(); }

 private:
  void cut() {
    link_->send(wire::refusal(std::string(kEnded)));
    link_->set_handlers({});
    alive_.reset();
    if (const auto on_close = std::exchange(on_close_, {})) on_close(kEnded);
  }

  std::shared_ptr<Guard> guard_;
  std::unique_ptr<Link> link_;
  std::function<void(std::string_view)> on_close_;
  Handle alive_ = std::make_shared<char>();
};

}  // namespace

std::unique_ptr<Link> make_guarded_link(users::Registry& registry, const Role& role,
                                        std::unique_ptr<Link> link, users::Caller caller) {
  return std::make_unique<GuardedLink>(registry, role, std::move(link), std::move(caller));
}

}  // namespace comove
