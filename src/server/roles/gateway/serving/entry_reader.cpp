#include "roles/gateway/serving/entry_reader.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "wire/parts.hpp"
#include "wire/varints.hpp"

namespace comove {
namespace {

constexpr std::size_t kPageBytes = 1 << 20;
/// The loop copies the changes of one read without a pause.
constexpr std::size_t kReadBytes = 1 << 20;
/// Each read loads its segment's table, which costs as much as reading this many changes.
constexpr std::uint64_t kNear = 32;

/// Reads the changes in turn, and neighbours together.
class EntryReader {
 public:
  EntryReader(wire::Query query, log::ReplicatedLog& log, std::function<void(wire::Page&)> reply)
      : query_(std::move(query)), log_(log), reply_(std::move(reply)) {}

  void read_from(std::uint64_t revision) {
    const auto& revisions = query_.revisions();
    const auto first = std::ranges::lower_bound(revisions, revision);
    const auto end = std::ranges::upper_bound(revisions, static_cast<std::uint64_t>(query_.to()));
    if (first >= end) return reply_(page_);
    const auto from = static_cast<std::int64_t>(*first);
    if (bytes_ >= kPageBytes) return stop_at(from);
    const auto is_gap = [](std::uint64_t one, std::uint64_t next) { return next > one + kNear; };
    const std::uint64_t last = *std::min(std::adjacent_find(first, end, is_gap), end - 1);
    const auto done = [=, this](const log::ReadResult& read) {
      if (!read.error.empty() && page_.records().empty()) {
        page_.set_error(read.error);
        if (read.damage_ends != 0) page_.set_damage_ends(from + 1);
      }
      if (!read.error.empty()) return stop_at(from);
      for (const log::Record& stored : read.records) add(stored);
      read_from(1 + (read.more && !read.records.empty() ? read.records.back().key : last));
    };
    reading_ =
        log_.read_marked(kCatalogStream, from, static_cast<std::int64_t>(last), kReadBytes, done);
  }

 private:
  void stop_at(std::int64_t revision) {
    if (page_.error().empty()) page_.set_next(revision);
    reply_(page_);
  }

  void add(const log::Record& stored) {
    const auto& revisions = query_.revisions();
    const auto own = std::ranges::equal_range(revisions, static_cast<std::uint64_t>(stored.key));
    if (own.empty()) return;
    const auto keys = query_.keys().begin() + (own.begin() - revisions.begin());
    const auto keys_end = keys + std::ssize(own);
    wire::CatalogChange wanted;
    wanted.set_seen(stored.key - 1);
    wire::Record record;
    record.set_catalog(wanted.SerializeAsString());
    constexpr int kWrites = wire::CatalogChange::kWritesFieldNumber;
    std::string_view rest = wire::part_of(stored.payload, wire::Record::kCatalogFieldNumber);
    while (const auto entry = wire::take_part(rest, kWrites)) {
      const std::string_view key = wire::part_of(*entry, wire::CatalogEntry::kKeyFieldNumber);
      if (std::find(keys, keys_end, key) == keys_end) continue;
      wire::append_field(kWrites, *entry, *record.mutable_catalog());
    }
    bytes_ += record.catalog().size();
    page_.add_records(record.SerializeAsString());
  }

  wire::Query query_;
  log::ReplicatedLog& log_;
  std::function<void(wire::Page&)> reply_;
  wire::Page page_;
  std::size_t bytes_ = 0;
  Handle reading_;
};

}  // namespace

Handle read_entries(const wire::Query& query, log::ReplicatedLog& log,
                    std::function<void(wire::Page&)> reply) {
  if (query.keys_size() != query.revisions_size() || !std::ranges::is_sorted(query.revisions())) {
    throw Error("a query has a revision for each key, and those rise");
  }
  // The reply may drop the reader, and must outlast that.
  auto outlasting = [reply = std::move(reply)](wire::Page& page) {
    wire::Page own = std::move(page);
    std::function<void(wire::Page&)>{reply}(own);
  };
  const auto reader = std::make_shared<EntryReader>(query, log, std::move(outlasting));
  reader->read_from(query.from());
  return reader;
}

}  // namespace comove
