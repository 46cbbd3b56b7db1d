#include "runtime/dialer.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "wire/format.hpp"
#include "wire/log_identity.hpp"

namespace comove {
namespace {

// Silence is counted in checks, not in time, so that our own pause does not condemn the peer.
constexpr int kChecksPerSilence = 5;
constexpr Duration kRetryStep = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;

/// No retry can help a program that does not speak the log's format, so it ends with the reason.
void end_if_unspoken(std::string_view reason) {
  if (!reason.starts_with(kRefusedPrefix)) return;
  reason.remove_prefix(kRefusedPrefix.size());
  if (reason.starts_with(wire::kUnspokenFormat)) throw Error("{}", reason);
}

}  // namespace

bool is_about_another_log(std::string_view reason) {
  return reason.find(wire::kAnotherLog) != std::string_view::npos;
}

Dialer::Dialer(Env& env, std::vector<Address> addresses, const wire::Hello& hello,
               Handlers handlers, Duration max_silence)
    : env_(env),
      addresses_(std::move(addresses)),
      hello_(hello),
      handlers_(std::make_shared<const Handlers>(std::move(handlers))),
      max_silence_(max_silence) {
  invariant(!addresses_.empty(), "a dialer has an address");
  dial();
}

void Dialer::send(wire::Frame frame) {
  if (open_) link_->send(std::move(frame));
}

void Dialer::redial(std::string_view reason) {
  const std::string why(reason);  // It may live in the link.
  link_.reset();
  open_ = false;
  const auto rounds = static_cast<int>(++failures_ / addresses_.size());
  timer_ = env_.after(std::min(kRetryStep * rounds, kMaxRetryDelay), [this, why] {
    end_if_unspoken(why);
    if (!std::exchange(has_moved_, false)) current_ = (current_ + 1) % addresses_.size();
    dial();
  });
  if (const auto handlers = handlers_; handlers->on_close) handlers->on_close(why);
}

void Dialer::move_to(std::vector<Address> addresses) {
  invariant(!addresses.empty(), "a dialer has an address");
  const std::size_t place = std::ranges::find(addresses, address()) - addresses.begin();
  addresses_ = std::move(addresses);
  current_ = place % addresses_.size();
  if (place < addresses_.size()) return;
  failures_ = 0;
  has_moved_ = true;
  redial("the node has moved");
}

void Dialer::dial() {
  link_ = env_.connect(address());
  link_->set_handlers({[this](wire::Message& message) { receive(message); },
                       [this](std::string_view reason) { redial(reason); }});
  wire::Message greeting;
  *greeting.mutable_hello() = hello_;
  greeting.mutable_hello()->set_dialed(to_string(address()));
  link_->send(greeting);
  silent_checks_ = 0;
  received_bytes_ = 0;
  timer_ = env_.every(max_silence_ / kChecksPerSilence, [this] { watch(); });
}

void Dialer::receive(wire::Message& message) {
  const auto handlers = handlers_;
  const auto has_hung_up = [&] { return handlers.use_count() == 1 || !link_; };
  if (message.keepalive().has_log() && handlers->on_log) {
    handlers->on_log(message.keepalive().log());
    if (has_hung_up()) return;
  }
  if (message.keepalive().has_roster() && handlers->on_roster) {
    handlers->on_roster(message.keepalive().roster());
    if (has_hung_up()) return;
  }
  if (!std::exchange(open_, true)) {
    if (handlers->on_open) handlers->on_open();
    if (has_hung_up()) return;
  }
  if (!message.has_keepalive() && handlers->on_message) handlers->on_message(message);
}

void Dialer::watch() {
  const std::uint64_t received = link_->received_bytes();
  if (std::exchange(received_bytes_, received) != received) {
    silent_checks_ = 0;
    failures_ = 0;
  } else if (++silent_checks_ >= kChecksPerSilence) {
    redial(open_ ? "went silent" : "no answer");
  }
}

}  // namespace comove
