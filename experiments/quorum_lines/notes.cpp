#include "notes.hpp"

#include <utility>

#include "base/error.hpp"

namespace comove::quorum {

// A link carries only the product's messages, so a note rides in one that has a field of bytes.
wire::Frame wrap(const Note& note) {
  wire::Message message;
  note.SerializeToString(message.mutable_log()->mutable_checkpoint()->mutable_state());
  return wire::encode(message);
}

Note unwrap(const wire::Message& message) {
  Note note;
  if (!note.ParseFromString(message.log().checkpoint().state())) throw Error("a note is malformed");
  return note;
}

std::unique_ptr<Dialer> dial(Env& env, const Address& address, wire::Hello::Purpose purpose,
                             std::function<void(Note&)> on_note, std::function<void()> on_open) {
  wire::Hello hello;
  hello.set_purpose(purpose);
  const auto on_message = [on_note = std::move(on_note)](wire::Message& message) {
    Note note = unwrap(message);
    on_note(note);
  };
  return std::make_unique<Dialer>(env, std::vector{address}, hello,
                                  Dialer::Handlers{std::move(on_open), on_message, {}});
}

Callers::Callers(Env& env, const Address& address, std::function<void(Link&, Note&)> on_note)
    : on_note_(std::move(on_note)),
      listener_(
          env.listen(address, [this](std::unique_ptr<Link> link) { admit(std::move(link)); })),
      timer_(env.every(kKeepalivePeriod, [this] {
        for (const Caller& caller : callers_) caller.link->send(keepalive_);
      })) {
  keepalive_.mutable_keepalive();
}

void Callers::admit(std::unique_ptr<Link> link) {
  const auto caller = callers_.insert(callers_.end(), {std::move(link)});
  caller->link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  const auto on_message = [this, caller](wire::Message& message) {
    if (message.has_hello()) {
      caller->purpose = message.hello().purpose();
      return caller->link->send(keepalive_);
    }
    Note note = unwrap(message);
    on_note_(*caller->link, note);
  };
  caller->link->set_handlers({on_message, [this, caller](auto) { callers_.erase(caller); }});
}

void Callers::send_to_all(wire::Hello::Purpose purpose, const wire::Frame& frame) {
  for (const Caller& caller : callers_) {
    if (caller.purpose == purpose) caller.link->send(frame);
  }
}

}  // namespace comove::quorum
