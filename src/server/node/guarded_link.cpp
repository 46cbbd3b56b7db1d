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
/// Then a change's line is kept on disk instead, since a site that is cut off must take a split.
constexpr Duration kLongestAuditWait = 2s;

struct Guard {
  users::Registry& registry;
  const Role& role;
  users::Caller caller;
  Link& link;
  std::string peer;
  /// Producers and operators repeat themselves, and an export is many queries.
  std::string last_audited;

  void audit(Event event, std::string what, std::function<void(bool)> then = {}) {
    if (what == last_audited) return;
    registry.audit(caller, event, fmt::format("{} (from {})", what, peer), std::move(then));
    last_audited = std::move(what);
  }

  std::string_view why_ended() const { return registry.is_held(caller) ? kHeldToken : kEnded; }

  bool allows(const wire::Message& message) {
    if (caller.is_revocable() && !registry.confirm(caller)) throw Error("{}", why_ended());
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

  /// The change that the message asks for, or else empty text.
  std::string change_in(const wire::Message& message) const {
    const wire::FeedMessage& feed = message.feed();
    if (const wire::Split& split = feed.split(); feed.has_split()) {
      return fmt::format("announced a split of {}, {}:{} at {}", split.symbol(), split.shares(),
                         split.per(), users::audit_time(to_time(split.time_ns())));
    }
    if (feed.open().existing()) return "asked to retire line " + feed.open().line();
    if (!message.archive().has_settings() || !leads()) return {};
    return "proposed " + format_settings(message.archive().settings());
  }
};

class GuardedLink final : public Link {
 public:
  GuardedLink(Env& env, users::Registry& registry, const Role& role, std::unique_ptr<Link> link,
              users::Caller caller)
      : env_(env),
        guard_{registry, role, std::move(caller), *link, link->peer()},
        link_(std::move(link)) {
    if (!guard_.caller.is_revocable()) return;
    registry.watch(
        alive_, guard_.caller, [](const auto&) { return true; },
        [this] { cut(guard_.why_ended()); });
  }

  void set_handlers(Handlers handlers) override {
    handlers_ = std::move(handlers);
    link_->set_handlers({[this](wire::Message& message) { receive(message); },
                         [this](std::string_view reason) { close(reason); }});
  }

  using Link::send;
  void send(wire::Frame frame) override {
    if (!alive_) return;
    if (!unanswered_.empty()) note_answer(*frame);
    link_->send(std::move(frame));
  }

  std::size_t backlog_bytes() const override { return link_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return link_->received_bytes(); }
  bool has_unread() const override { return link_->has_unread(); }
  void set_paused(bool paused) override {
    is_paused_ = paused;
    link_->set_paused(paused || holding_ != nullptr);
  }
  void set_max_frame_bytes(std::size_t bytes) override { link_->set_max_frame_bytes(bytes); }
  void expect_client() override { link_->expect_client(); }
  std::string peer() const override { return link_->peer(); }

 private:
  void receive(wire::Message& message) {
    if (!handlers_.on_message || !guard_.allows(message)) return;
    if (message.archive().query().kind() == wire::Query::RECORDS) {
      guard_.audit(Event::kExport, "quotes");
    }
    std::string change = guard_.change_in(message);
    if (change.empty() || change == guard_.last_audited) return deliver(message);
    unanswered_ = message.has_feed() ? change : "";
    held_ = std::move(message);
    link_->set_paused(true);
    holding_ = env_.after(kLongestAuditWait, [this] { save_line(); });
    guard_.audit(Event::kChange, std::move(change),
                 [this, hold = std::weak_ptr(holding_)](bool is_logged) {
                   if (is_logged && !hold.expired())
                     holding_ = env_.after(0s, [this] { release(); });
                 });
  }

  void save_line() {
    guard_.registry.save_audit([this, hold = std::weak_ptr(holding_)](bool is_saved) {
      if (hold.expired()) return;
      is_saved ? release() : cut("this gateway cannot store the change's line of the audit trail");
    });
  }

  /// The line of a split or a retirement is written first, so one that is refused needs another.
  void note_answer(const std::string& frame) {
    wire::Message message;
    message.ParseFromString(frame.substr(wire::kFrameHeaderBytes));
    const wire::FeedMessage& feed = message.feed();
    if (!feed.has_split_receipt() && !feed.notice().fatal()) return;
    const std::string change = std::exchange(unanswered_, {});
    // A correction first learns the stamp of the ratio that it replaces, and is then sent again.
    const std::int64_t named = feed.split_receipt().split().stated_ns();
    if (named != 0 && named < feed.split_receipt().stated_ns()) return;
    const std::string& refusal =
        feed.has_notice() ? feed.notice().text() : feed.split_receipt().refusal();
    if (!refusal.empty()) guard_.audit(Event::kRefusal, fmt::format("{}: {}", change, refusal));
  }

  void release() {
    holding_.reset();
    link_->set_paused(is_paused_);
    wire::Message message = std::move(held_);
    const std::weak_ptr alive = alive_;
    try {
      deliver(message);
    } catch (const Error& error) {
      if (!alive.expired()) cut(error.what());
    }
  }

  /// The handler may destroy this link.
  void deliver(wire::Message& message) const {
    if (const auto on_message = handlers_.on_message) on_message(message);
  }

  void cut(std::string_view reason) {
    link_->send(wire::refusal(std::string(reason)));
    link_->set_handlers({});
    close(reason);
  }

  void close(std::string_view reason) {
    alive_.reset();
    holding_.reset();
    if (const auto on_close = std::exchange(handlers_, {}).on_close) on_close(reason);
  }

  Env& env_;
  Guard guard_;
  std::unique_ptr<Link> link_;
  Handlers handlers_;
  bool is_paused_ = false;
  /// A change, while its line is being written.
  wire::Message held_;
  Handle holding_;
  std::string unanswered_;
  Handle alive_ = std::make_shared<char>();
};

}  // namespace

std::unique_ptr<Link> make_guarded_link(Env& env, users::Registry& registry, const Role& role,
                                        std::unique_ptr<Link> link, users::Caller caller) {
  return std::make_unique<GuardedLink>(env, registry, role, std::move(link), std::move(caller));
}

}  // namespace comove
