#include "log/raft/founding.hpp"

#include <spdlog/spdlog.h>

namespace comove::log {

bool Founding::has_promised() const {
  return store_.members().stage() != Membership::Stage::kProposed && store_.has_stored_members();
}

void Founding::hear(std::size_t peer, const wire::LogAnswer& answer) {
  Membership& members = store_.members();
  heard_.set(peer).set(config_.rank);
  promised_.set(peer, answer.promised()).set(config_.rank, has_promised());
  if (promised_.count() == members.seats()) {
    spdlog::info("log: founded by {} gateways", members.seats());
    members.learn(members.roster());
  } else if (heard_.count() == members.seats()) {
    members.promise();
  }
}

}  // namespace comove::log
