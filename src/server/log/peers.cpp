#include "log/peers.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {

Peers::Peers(Env& env, const Config& config, Handlers handlers)
    : config_(config),
      handlers_(std::move(handlers)),
      dialers_(config.replicas.size()),
      callers_(config.replicas.size()),
      boots_(config.replicas.size()) {
  for (std::size_t peer = 0; peer < config.replicas.size(); ++peer) {
    if (peer != config.rank) {
      ranks_.push_back(peer);
      dialers_[peer] =
          std::make_unique<Dialer>(env, std::vector{config.replicas[peer].address}, config.hello,
                                   Dialer::Handlers{.on_open = [this, peer] {
                                     boots_[peer].reset();
                                     handlers_.on_dialled(peer);
                                   }});
    }
  }
}

void Peers::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  const auto found = std::ranges::find(config_.replicas, hello.name(), &Replica::name);
  const auto peer = static_cast<std::size_t>(found - config_.replicas.begin());
  if (found == config_.replicas.end() || peer == config_.rank) {
    throw Error("{} is not another replica of this log: check the cluster file", hello.name());
  }
  link->set_max_frame_bytes(wire::kMaxFrameBytes);
  link->set_handlers({
      .on_message =
          [this, peer](wire::Message& message) {
            if (!message.has_log()) {
              throw Error("a replica may send only log messages");
            }
            if (message.log().has_poll()) notice_boot(peer, message.log().poll().boot());
            handlers_.on_message(peer, *message.mutable_log());
          },
      .on_close =
          [this, peer](std::string_view) {
            handlers_.on_lost(peer);
            callers_[peer].reset();
          },
  });
  callers_[peer] = std::move(link);
  handlers_.on_accepted(peer);
}

void Peers::notice_boot(std::size_t peer, std::uint64_t boot) {
  // After a power cut our link to the earlier boot is merely silent, and slow to time out.
  if (std::exchange(boots_[peer], boot).value_or(boot) != boot && is_open(peer)) {
    dialers_[peer]->redial("the peer has restarted");
  }
}

void Peers::send(std::size_t peer, wire::LogMessage message) {
  if (is_open(peer) && backlog_bytes(peer) < kMaxBacklogBytes) {
    wire::Message outer;
    *outer.mutable_log() = std::move(message);
    dialers_[peer]->send(outer);
  }
}

void Peers::send_to_all(const wire::LogMessage& message) {
  for (const std::size_t peer : ranks_) send(peer, message);
}

}  // namespace comove::log
