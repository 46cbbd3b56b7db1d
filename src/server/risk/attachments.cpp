#include "risk/attachments.hpp"

#include "comove/catalog.pb.h"

namespace comove::risk {
namespace {

/// Gateways decline a reader's further queries.
constexpr std::size_t kReadsAtOnce = 4;

}  // namespace

void Attachments::read(std::uint64_t revision, const std::string& key, Take take) {
  const auto [found, is_new] = readings_.try_emplace({revision, key}, Reading{std::move(take)});
  Reading& reading = found->second;
  if (is_new) reading.turn = waiting_.insert(waiting_.begin(), found->first);
  if (!reading.query) waiting_.splice(waiting_.begin(), waiting_, reading.turn);
  start_more();
}

void Attachments::start_more() {
  for (; !waiting_.empty() && readings_.size() - waiting_.size() < kReadsAtOnce;
       waiting_.pop_front()) {
    const Place& place = waiting_.front();
    Reading& reading = readings_.at(place);
    const auto keep = [&reading, key = place.second](wire::Record& record) {
      wire::CatalogChange change;
      if (!change.ParseFromString(record.catalog())) return;
      for (wire::CatalogEntry& entry : *change.mutable_writes()) {
        if (entry.key() == key) reading.bytes = std::move(*entry.mutable_attachment());
      }
    };
    const auto done = [this, place](const std::optional<Error>& error) {
      Reading over = std::move(readings_.extract(place).mapped());
      start_more();
      if (!error) over.take(std::move(over.bytes));
    };
    reading.query = archive_.catalog_entries({place}, keep, done);
  }
}

}  // namespace comove::risk
