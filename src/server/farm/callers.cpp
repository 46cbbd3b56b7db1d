#include "farm/callers.hpp"

#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove {

void Callers::admit(std::unique_ptr<Link>&& link, const std::string& name) {
  if (!wire::is_name(name)) throw Error("a node that reports cliques needs a valid name");
  dismiss(name);
  if (links_.size() == kMaxCallers) {
    throw Error("{} nodes report here already; add relays to the cluster file", kMaxCallers);
  }
  link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  link->set_handlers({
      .on_message =
          [this, name](wire::Message& message) {
            handlers_.on_message(name, *message.mutable_farm());
          },
      .on_close = [this, name](std::string_view) { dismiss(name); },
  });
  links_.emplace(name, Caller{std::move(link)});
}

void Callers::dismiss_all() {
  for (const std::string& name : names()) dismiss(name);
}

bool Callers::keeps_up(const std::string& name) {
  Caller& caller = links_.at(name);
  return caller.watch.keeps_up(*caller.link, env_.now());
}

bool Callers::has_drained(const std::string& name) const {
  const Caller& caller = links_.at(name);
  return caller.watch.has_drained(*caller.link);
}

bool Callers::flushed(const std::string& name) const {
  const auto found = links_.find(name);
  return found == links_.end() || found->second.link->backlog_bytes() == 0;
}

void Callers::send(const std::string& name, wire::Frame frame) {
  links_.at(name).link->send(std::move(frame));
}

void Callers::send_snapshot(const std::string& name, wire::Frame frame) {
  Caller& caller = links_.at(name);
  caller.watch.catch_up(*caller.link, std::move(frame));
}

void Callers::broadcast(const wire::Frame& frame) {
  for (const auto& entry : links_) {
    if (keeps_up(entry.first)) send(entry.first, frame);
  }
}

std::vector<std::string> Callers::names() const {
  std::vector<std::string> all;
  all.reserve(links_.size());
  for (const auto& entry : links_) all.push_back(entry.first);
  return all;
}

void Callers::dismiss(const std::string& name) {
  if (const auto leaver = links_.extract(name)) handlers_.on_leave(leaver.key());
}

}  // namespace comove
