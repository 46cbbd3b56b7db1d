#include "log/crosscheck.hpp"

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kAskPeriod = 500ms;
/// Each election may have left a barrier at the end.
constexpr Index kLookBack = 32;

}  // namespace

Crosscheck::Crosscheck(Env& env, const Store& store, Reader& reader, Peers& peers)
    : store_(store), reader_(reader), peers_(peers), end_(store.last().index) {
  if (store.last() != kOrigin && wire::era_of(store.last().term) == wire::era_of(kOrigin.term)) {
    timer_ = env.every(kAskPeriod, [this] { ask(); });
  }
}

void Crosscheck::ask() {
  if (!own_) {
    if (read_ || store_.committed() < end_ || peers_.ranks().empty()) return;
    const Selection last{.first = end_ - std::min(end_, kLookBack),
                         .last = end_,
                         .max_bytes = ~std::size_t{0},
                         .kind = Selection::Kind::kPayloads};
    read_ = reader_.select(last, [this](const Found& found) {
      if (!found.entries.empty()) own_ = found.entries.back();
    });
    return;
  }
  for (const std::size_t peer : peers_.ranks()) {
    if (heard_[peer]) continue;
    wire::LogMessage message;
    message.mutable_fetch()->set_first(own_->index());
    message.mutable_fetch()->set_last(own_->index());
    peers_.send(peer, std::move(message));
  }
}

void Crosscheck::receive(std::size_t peer, const wire::LogFetched& fetched) {
  if (!own_ || fetched.entries().empty() || fetched.entries(0).index() != own_->index()) return;
  const wire::LogEntry& theirs = fetched.entries(0);
  const bool is_lost = is_loss(theirs);
  heard_.set(peer);
  opponents_[peer] = !is_lost && theirs.payload() != own_->payload();
}

bool Crosscheck::is_abandoned() const {
  if (opponents_.none()) return false;
  const Voters voters = store_.members().voters();
  return (opponents_ & voters).count() > voters.count() / 2;
}

}  // namespace comove::log
