#include "log/archive/founding_check.hpp"

#include <utility>

#include "log/archive/succession.hpp"

namespace comove::archive {
namespace {

/// The operator may mend a place, and ask again.
constexpr Duration kAnswerLife = 1s;

std::string object_to(const Stores& stores, const wire::ArchiveState& state, const History& log) {
  for (std::size_t place = 0; place < stores.size(); ++place) {
    const Finding found = look_at(*stores[place], state, log);
    const std::string& url = url_of(state.plan(), place);
    if (found.further) return fmt::format("its archive at {} goes further", url);
    if (found.is_clear()) continue;
    return fmt::format("its archive at {} may go further, and cannot be read: {}", url,
                       found.why_unread);
  }
  return {};
}

}  // namespace

void FoundingCheck::start(const std::shared_ptr<Blobs>& blobs, log::KnownEntries applied) {
  if (objection() || std::exchange(is_busy_, true)) return;
  if (!lane_) lane_ = env_.make_lane("archive-check");
  const auto found = std::make_shared<std::string>();
  History history{store_.members().lineage(), store_.eras(), std::move(applied),
                  store_.end().index};
  for (Index index = store_.cache_base(); index <= store_.last().index; ++index) {
    history.known.add(store_.position(index));
  }
  const auto work = [found, blobs, history, state = *store_.archived()] {
    *found = object_to(blobs->stores(), state, history);
  };
  log::attempt(*lane_, work, [this, found](const std::string&) {
    is_busy_ = false;
    objection_ = *found;
    good_until_ = env_.now() + kAnswerLife;
  });
}

std::optional<std::string> FoundingCheck::objection() const {
  const log::Membership& members = store_.members();
  // A restore has looked already, and a log that is founded elsewhere only reads its archive.
  if (!store_.archived() || store_.archived()->plan().is_read_only() || members.awaits_leader() ||
      members.is_away_from_home()) {
    return "";
  }
  return env_.now() < good_until_ ? std::optional(objection_) : std::nullopt;
}

}  // namespace comove::archive
