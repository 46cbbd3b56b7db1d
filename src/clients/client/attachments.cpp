#include "client/attachments.hpp"

#include <algorithm>

#include "catalog/catalog.hpp"
#include "wire/frame.hpp"

namespace comove {
namespace {

/// Gateways decline a reader's further queries.
constexpr std::size_t kQueriesAtOnce = 4;
/// A gateway hangs up on a longer query. This leaves room for one more key, and the other fields.
constexpr std::size_t kQueryBytes = wire::kMaxHelloBytes - 2 * Catalog::kMaxKeyBytes;
constexpr std::size_t kBytesBesideAKey = 16;

}  // namespace

void Attachments::read(std::uint64_t revision, const std::string& key, Take take) {
  const auto [found, is_new] = readings_.try_emplace({revision, key}, Reading{std::move(take)});
  Reading& reading = found->second;
  if (is_new) reading.turn = waiting_.insert(waiting_.begin(), found->first);
  if (reading.turn) waiting_.splice(waiting_.begin(), waiting_, *reading.turn);
  start_soon();
}

void Attachments::start_soon() {
  if (starting_ || waiting_.empty() || batches_.size() == kQueriesAtOnce) return;
  starting_ = env_.after(0s, [this] {
    starting_.reset();
    while (!waiting_.empty() && batches_.size() < kQueriesAtOnce) {
      start(batches_.emplace(batches_.end()));
    }
  });
}

void Attachments::start(std::list<Batch>::iterator batch) {
  std::vector<Place>& places = batch->places;
  // A gateway reads neighbours together, so those of the one whose turn it is go with it.
  std::size_t bytes = 0;
  const auto add = [&](std::pair<const Place, Reading>& each) {
    if (!each.second.turn) return false;
    waiting_.erase(*std::exchange(each.second.turn, std::nullopt));
    bytes += places.emplace_back(each.first).second.size() + kBytesBesideAKey;
    return bytes < kQueryBytes;
  };
  takes_oldest_ = !takes_oldest_;
  while (!waiting_.empty() && bytes < kQueryBytes) {
    const auto first = readings_.find(takes_oldest_ ? waiting_.back() : waiting_.front());
    for (auto next = first; next != readings_.end() && add(*next);) ++next;
    for (auto next = std::reverse_iterator(first);
         bytes < kQueryBytes && next != readings_.rend() && add(*next);) {
      ++next;
    }
  }
  std::ranges::sort(places);
  const auto take = [this, batch](const wire::Record& record) {
    wire::CatalogChange change;
    if (change.ParseFromString(record.catalog())) hand_over(*batch, change.seen() + 1, change);
  };
  const auto done = [this, batch](const std::optional<Error>& error) {
    Batch over = std::move(*batch);
    batches_.erase(batch);
    wire::CatalogChange none;
    if (!error) hand_over(over, UINT64_MAX, none);
    failures_ += error ? 1 : 0;
    // A change that cannot be read must not take the later ones with it each time.
    for (std::size_t at = over.taken; at < over.places.size(); ++at) {
      const Place& place = over.places[at];
      if (place.first == over.places[over.taken].first) {
        readings_.erase(place);
      } else {
        readings_.at(place).turn = waiting_.insert(waiting_.end(), place);
      }
    }
    start_soon();
  };
  batch->query = archive_.catalog_entries(places, take, done);
}

void Attachments::hand_over(Batch& batch, std::uint64_t revision, wire::CatalogChange& change) {
  auto& writes = *change.mutable_writes();
  while (batch.taken < batch.places.size() && batch.places[batch.taken].first <= revision) {
    const Place& place = batch.places[batch.taken++];
    const auto entry = std::ranges::find(writes, place.second, &wire::CatalogEntry::key);
    std::optional<std::string> bytes;
    if (place.first == revision && entry != writes.end()) {
      bytes = std::move(*entry->mutable_attachment());
    }
    readings_.extract(place).mapped().take(std::move(bytes));
  }
}

}  // namespace comove
