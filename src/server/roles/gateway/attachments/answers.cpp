#include "roles/gateway/attachments/answers.hpp"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "roles/gateway/serving/queries.hpp"

namespace comove {
namespace {

using Reply = std::function<void(wire::Page&)>;

constexpr std::size_t kPageBytes = 1 << 20;
constexpr std::size_t kListedInAPage = 4096;

void put(const wire::CatalogChange& change, wire::Page& page) {
  wire::Record record;
  record.set_catalog(change.SerializeAsString());
  page.add_records(record.SerializeAsString());
}

Handle list(const wire::Query& query, AttachmentCarrier& carrier, const Reply& reply) {
  const auto places = std::make_shared<std::vector<AttachmentPlace>>();
  const auto read = [places, from = query.from()](AttachmentFiles& files) {
    *places = files.list(from, kListedInAPage);
  };
  return carrier.use_files(read, [places, reply](const std::string& error) {
    wire::CatalogChange change;
    for (const auto& [revision, key] : *places) {
      wire::CatalogEntry& entry = *change.add_writes();
      entry.set_key(key);
      entry.set_attached_in(revision);
    }
    wire::Page page;
    page.set_error(error);
    put(change, page);
    if (places->size() >= kListedInAPage) page.set_next(places->back().first + 1);
    reply(page);
  });
}

/// The log's page of some entries, and what the files add to it.
struct Completion {
  wire::Page page;
  /// The wanted entries that the page is for, and those of them that it has.
  std::vector<AttachmentPlace> wanted;
  std::map<std::uint64_t, wire::CatalogChange> changes;
  /// Those that the files lack too.
  std::vector<AttachmentPlace> lacking;
  /// The revision with which the next page starts, or 0.
  std::uint64_t next = 0;

  void add_from(AttachmentFiles& files) {
    for (const std::string& bytes : page.records()) {
      wire::Record record;
      wire::CatalogChange change;
      invariant(record.ParseFromString(bytes) && change.ParseFromString(record.catalog()),
                "a page of entries parses");
      changes[change.seen() + 1] = std::move(change);
    }
    std::erase_if(wanted, [this](const auto& place) { return changes.contains(place.first); });
    std::size_t bytes = 0;
    std::uint64_t last = 0;
    for (const AttachmentPlace& place : wanted) {
      if (std::exchange(last, place.first) != place.first && bytes >= kPageBytes) {
        next = place.first;
        break;
      }
      std::optional<std::string> attachment = files.read(place);
      if (!attachment) {
        lacking.push_back(place);
        continue;
      }
      bytes += attachment->size();
      wire::CatalogChange& change = changes[place.first];
      change.set_seen(place.first - 1);
      wire::CatalogEntry& entry = *change.add_writes();
      entry.set_key(place.second);
      entry.set_attachment(std::move(*attachment));
    }
  }

  /// Another gateway may have what this one lacks. So a page has either only whole revisions, or
  /// only others. It is then late, and the more so the more it lacks.
  void end_where_wholeness_changes() {
    if (lacking.empty()) return;
    const auto is_whole = [this](std::uint64_t revision) {
      return !std::ranges::binary_search(lacking, revision, {}, &AttachmentPlace::first);
    };
    const auto revisions = std::views::keys(changes);
    if (const auto whole = std::ranges::find_if(revisions, is_whole); whole != revisions.end()) {
      const std::uint64_t end = std::max(*whole, lacking.front().first);
      if (next == 0 || end < next) next = end;
    }
    if (next != 0) std::erase_if(lacking, [this](const auto& it) { return it.first >= next; });
  }

  wire::Page finish(int seats, const Catalog& catalog) {
    if (!page.error().empty() && !lacking.empty()) return page;
    end_where_wholeness_changes();
    wire::Page answer;
    answer.set_next(static_cast<std::int64_t>(next));
    for (const auto& [revision, change] : changes) {
      if (next == 0 || revision < next) put(change, answer);
    }
    if (lacking.empty()) return answer;
    answer.set_starts_late_at(static_cast<std::int64_t>(lacking.front().first + lacking.size()));
    *answer.mutable_keepers() = page.keepers();
    const auto is_present = [&](const auto& it) { return catalog.attached().find(it) != nullptr; };
    if (std::ranges::any_of(lacking, is_present)) {
      answer.clear_keepers();
      for (int rank = 0; rank < seats; ++rank) answer.add_keepers(rank);
    }
    return answer;
  }
};

Handle complete(const wire::Query& query, wire::Page& page, log::ReplicatedLog& log,
                const Ledger& committed, AttachmentCarrier& carrier, const Reply& reply) {
  const auto job = std::make_shared<Completion>();
  job->next = page.error().empty() ? page.next() : page.damage_ends();
  std::size_t revisions = 0;
  for (int at = 0; at < query.keys_size(); ++at) {
    const std::uint64_t revision = query.revisions(at);
    if (std::cmp_less(revision, query.from()) || (job->next != 0 && revision >= job->next))
      continue;
    if (job->wanted.empty() || job->wanted.back().first != revision) ++revisions;
    job->wanted.emplace_back(revision, query.keys(at));
  }
  const bool is_declined = !page.error().empty() && page.damage_ends() == 0;
  if (is_declined || std::cmp_equal(revisions, page.records_size())) {
    reply(page);
    return nullptr;
  }
  job->page = std::move(page);
  const auto done = [job, reply, &log, &committed](const std::string& error) {
    wire::Page answer;
    answer.set_error(error);
    if (error.empty()) answer = job->finish(log.roster().seats_size(), committed.catalog());
    if (answer.error().empty()) *answer.mutable_place() = log.place();
    reply(answer);
  };
  return carrier.use_files([job](AttachmentFiles& files) { job->add_from(files); }, done);
}

}  // namespace

Handle answer_with_carried(const wire::Query& query, std::string_view gateway,
                           log::ReplicatedLog& log, const Ledger& committed,
                           AttachmentCarrier& carrier, const Reply& reply) {
  // Only a node may ask for keys, since they may be private.
  if (query.with_private() && query.kind() == wire::Query::ATTACHMENTS) {
    if (query.view() == gateway && !log.status().gated) return list(query, carrier, reply);
    // The asker takes a late page only if no gateway has a better one.
    wire::Page none;
    none.set_starts_late_at(1);
    reply(none);
    return nullptr;
  }
  if (!query.with_private() || query.kind() != wire::Query::CATALOG_CHANGES ||
      query.keys().empty()) {
    return answer_query(query, log, committed, reply);
  }
  // The log comes first, as attachments only ever move from there to the files.
  const auto stages = std::make_shared<std::pair<Handle, Handle>>();
  const auto next = [=, &log, &committed, &carrier,
                     weak = std::weak_ptr(stages)](wire::Page& page) {
    const auto alive = weak.lock();
    alive->second = complete(query, page, log, committed, carrier, reply);
  };
  stages->first = answer_query(query, log, committed, next);
  return stages;
}

}  // namespace comove
