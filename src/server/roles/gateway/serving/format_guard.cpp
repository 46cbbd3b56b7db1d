#include "roles/gateway/serving/format_guard.hpp"

#include <utility>

#include "base/error.hpp"

namespace comove {

class FormatGuard::OlderLink final : public Link {
 public:
  OlderLink(FormatGuard& guard, Caller caller, std::unique_ptr<Link> link)
      : guard_(guard),
        caller_(guard.older_.insert(guard.older_.end(), std::move(caller))),
        link_(std::move(link)) {}
  OlderLink(OlderLink&&) = delete;
  ~OlderLink() override { guard_.older_.erase(caller_); }

  void set_handlers(Handlers handlers) override {
    link_->set_handlers({[this, next = std::move(handlers.on_message)](wire::Message& message) {
                           if (is_left_behind()) throw Error("{}", reason());
                           if (next) next(message);
                         },
                         std::move(handlers.on_close)});
  }

  using Link::send;
  void send(wire::Frame frame) override {
    link_->send(is_left_behind() ? wire::encode(wire::refusal(reason())) : std::move(frame));
  }

  std::size_t backlog_bytes() const override { return link_->backlog_bytes(); }
  std::uint64_t received_bytes() const override { return link_->received_bytes(); }
  bool has_unread() const override { return link_->has_unread(); }
  void set_paused(bool paused) override { link_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override { link_->set_max_frame_bytes(bytes); }
  void expect_client() override { link_->expect_client(); }
  std::string peer() const override { return link_->peer(); }

 private:
  std::uint32_t active() const { return guard_.committed_.format(); }
  bool is_left_behind() const { return active() > caller_->formats.newest; }
  std::string reason() const { return wire::why_unspoken(caller_->formats, active()); }

  FormatGuard& guard_;
  std::list<Caller>::iterator caller_;
  std::unique_ptr<Link> link_;
};

void FormatGuard::require_readable(std::uint32_t format) const {
  if (format > own_.newest) throw Error("{}", wire::why_unspoken(own_, format));
}

void FormatGuard::admit(std::unique_ptr<Link>& link, const wire::Hello& hello, bool is_current) {
  const wire::Formats formats = wire::formats_in(hello);
  if (formats.newest == 0) {
    const bool is_client = hello.purpose() != wire::Hello::SITE &&
                           cluster_.hello(hello.name(), hello.purpose()).newest_format() == 0;
    if (is_client) return;
    throw Error("{} runs comove 0.7.0 or earlier, but this log needs 0.8.0 or later: upgrade it",
                hello.name());
  }
  const std::uint32_t active = committed_.format();
  // The format only rises, so a gateway that is behind cannot tell that a caller is too new.
  if (active > formats.newest || (active < formats.oldest && is_current)) {
    throw Error("{}", wire::why_unspoken(formats, active));
  }
  if (formats.newest >= own_.newest) return;
  link = std::make_unique<OlderLink>(*this, Caller{hello.name(), formats}, std::move(link));
}

std::set<std::string> FormatGuard::callers_without(std::uint32_t format) const {
  std::set<std::string> names;
  for (const Caller& caller : older_) {
    if (caller.formats.newest < format) names.insert(caller.name);
  }
  return names;
}

}  // namespace comove
