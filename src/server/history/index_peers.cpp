#include "history/index_peers.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::history {

IndexPeers::IndexPeers(Env& env, const Cluster& cluster, std::string name)
    : env_(env), cluster_(cluster), name_(std::move(name)), homes_(cluster, name_) {}

std::vector<std::size_t> IndexPeers::of(const std::string& view) const {
  std::vector<std::size_t> others = homes_.order(view);
  std::erase(others, homes_.own());
  others.resize(std::min(others.size(), publisher::Homes::kHomes));
  return others;
}

Handle IndexPeers::ask(std::size_t place, const wire::IndexQuestion& question, Answered answered) {
  const std::uint64_t id = ++last_id_;
  wire::IndexMessage inner;
  inner.set_id(id);
  *inner.mutable_question() = question;
  wire::Message message;
  message.set_index(inner.SerializeAsString());
  Asked& asked = asked_[id] = {place, wire::encode(message), std::move(answered)};
  if (Peer& peer = peers_[place]; env_.now() < peer.shunned_until) {
    asked.timer = env_.after(0s, [this, id] { fail(id); });
  } else {
    asked.timer = env_.after(kPatience, [this, place] { shun(place); });
    peer.dialer ? peer.dialer->send(asked.frame) : call(place);
  }
  return {&asked, [this, id](void*) { asked_.erase(id); }};
}

void IndexPeers::call(std::size_t place) {
  const auto send_all = [this, place] {
    for (const auto& [id, asked] : asked_) {
      if (asked.place == place) peers_[place].dialer->send(asked.frame);
    }
  };
  const auto take = [this](wire::Message& message) {
    wire::IndexMessage inner;
    if (!inner.ParseFromString(message.index())) throw Error("a malformed answer of the index");
    end(inner.id(), std::move(*inner.mutable_answer()));
  };
  const NodeSpec& node = *cluster_.with_role(RoleKind::kPublisher).at(place);
  peers_[place].dialer.emplace(
      env_, std::vector{node.address}, cluster_.hello(name_, wire::Hello::INDEX),
      Dialer::Handlers{send_all, take, [this, place](std::string_view) { shun(place); }});
}

void IndexPeers::shun(std::size_t place) {
  peers_[place].dialer.reset();
  peers_[place].shunned_until = env_.now() + kShunTime;
  for (auto& [id, asked] : asked_) {
    if (asked.place == place) asked.timer = env_.after(0s, [this, id] { fail(id); });
  }
}

void IndexPeers::end(std::uint64_t id, wire::IndexAnswer answer) {
  if (auto ended = asked_.extract(id)) {
    ended.mapped().timer.reset();
    ended.mapped().answered(answer);
  }
}

void IndexPeers::fail(std::uint64_t id) {
  wire::IndexAnswer answer;
  answer.set_has_failed(true);
  end(id, std::move(answer));
}

}  // namespace comove::history
