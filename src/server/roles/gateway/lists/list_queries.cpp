#include "roles/gateway/lists/list_queries.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "catalog/list_edit.hpp"
#include "wire/parts.hpp"
#include "wire/settings.hpp"

namespace comove::list_queries {
namespace {

constexpr std::int64_t kLastKey = std::numeric_limits<std::int64_t>::max();
/// The loop waits while this much is searched.
constexpr std::size_t kReadBytes = 256 << 10;
/// A page ends after this many bytes of packed results, or this many reads.
constexpr std::size_t kPageBytes = 32 << 10;
constexpr int kPageReads = 16;

bool asks_for_results(const wire::Query& query) {
  return query.kind() == wire::Query::RESULTS || query.kind() == wire::Query::NEWEST_RESULT;
}

/// The first version from `from` on that the view may have a result of.
std::int64_t first_possible(std::int64_t from, const wire::Query& query, const ListTable& book) {
  return from <= book.forgotten_until() ? from : std::max(from, book.chain(query.view()).first());
}

std::int64_t last_possible(const wire::Query& query, const ListTable& book) {
  const std::int64_t last = book.chain(query.view()).last();
  return last != 0 ? last : book.forgotten_until();
}

/// Makes one page: it searches the view's stream, and then finds the definition to unpack with.
class Reading {
 public:
  Reading(wire::Query query, log::ReplicatedLog& log, const Ledger& ledger,
          std::function<void(wire::Page&)> reply)
      : query_(std::move(query)), log_(log), ledger_(ledger), reply_(std::move(reply)) {}

  void start() {
    const std::int64_t last = last_possible(query_, ledger_.lists());
    if (query_.kind() == wire::Query::DEFINITION) return find_definition(query_.from());
    if (query_.kind() == wire::Query::ENDING) return tell_ending();
    if (query_.kind() == wire::Query::RESULTS) {
      return search(query_.from(), std::min(query_.to(), last));
    }
    // The log reads only forwards. But the first result after the version names the one before it.
    looks_ahead_ = query_.to() < last;
    search(looks_ahead_ ? query_.to() + 1 : last, last);
  }

 private:
  struct Found {
    wire::ListResult result;
    std::int64_t decided_at_ns = 0;
  };

  void tell_ending() {
    const std::string& view = query_.view();
    const std::int64_t version = ledger_.lists().settled_before(view, ledger_.settings().step_s());
    wire::Result& ending = *page_.add_results() = lineage_of(view, version, ledger_);
    ending.set_definition(ledger_.lists().chain(view).definition());
    finish();
  }

  void search(std::int64_t from, std::int64_t to) {
    from_ = first_possible(from, query_, ledger_.lists());
    to_ = to;
    if (from_ > to_ || to_ == 0) return finish();
    base_ = {};
    read_from(
        ListTable::first_key(looks_ahead_ ? from_ : lists::start_of_run(query_.view(), from_)));
  }

  void read_from(std::int64_t key) {
    reading_ = log_.read_marked(ListTable::stream_of(query_.view()), key, kLastKey, kReadBytes,
                                [this](const log::ReadResult& read) { take(read); });
  }

  void take(const log::ReadResult& read) {
    if (!read.error.empty()) return fail(read.error);
    const auto is_own = [this](std::string_view result) {
      return wire::part_of(result, wire::ListResult::kViewFieldNumber) == query_.view();
    };
    wire::ListBatch batch;
    for (const log::Record& stored : read.records) {
      const std::string_view all = wire::part_of(stored.payload, wire::Record::kListsFieldNumber);
      invariant(batch.ParseFromString(
                    wire::filter_parts(all, wire::ListBatch::kResultsFieldNumber, is_own)),
                "a stored batch parses");
      if (!take(batch)) return end_search();
    }
    if (!read.more) return end_search();
    const bool is_range = query_.kind() == wire::Query::RESULTS;
    if (is_range && ++reads_ >= kPageReads && from_ > query_.from()) {
      page_.set_next(from_);
      return end_search();
    }
    read_from(read.records.back().key + 1);
  }

  /// Returns whether the search goes on. No result before `from_` is left to be found.
  bool take(wire::ListBatch& batch) {
    from_ = std::max(from_, batch.open_from());
    for (wire::ListResult& result : *batch.mutable_results()) {
      if (result.version() > to_) return false;
      // An edit is gone with the start of its run.
      if (!(looks_ahead_ || base_.expand(result)) || result.version() < from_) continue;
      if (!found_.empty() &&
          (bytes_ > kPageBytes || result.definition() != found_[0].result.definition())) {
        page_.set_next(result.version());
        return false;
      }
      from_ = result.version() + 1;
      bytes_ += result.packed().size();
      found_.push_back({std::move(result), batch.decided_at_ns()});
      if (query_.only_first() || query_.kind() == wire::Query::NEWEST_RESULT) return false;
    }
    return from_ <= to_;
  }

  void end_search() {
    if (found_.empty()) return finish();
    if (!std::exchange(looks_ahead_, false)) return find_definition(found_[0].result.definition());
    // It names a later one if those between have been deleted.
    const std::int64_t version = std::min(found_[0].result.follows(), query_.to());
    found_.clear();
    search(version, version);
  }

  void find_definition(std::uint64_t id) {
    const auto present = ledger_.lists().linked_definition(query_.view());
    if (present && present->definition() == id) return unpack(*present);
    if (const auto former = ledger_.lists().definition(query_.view(), id)) return unpack(*former);
    const auto done = [this](const log::ReadResult& read) {
      if (!read.error.empty()) return fail(read.error);
      wire::Record record;
      wire::ListView list;
      if (!read.records.empty() && record.ParseFromString(read.records.back().payload) &&
          list.ParseFromString(record.past_definition()) && list.view().name() == query_.view()) {
        return unpack(list);
      }
      found_.empty() ? finish() : fail("the log has lost the definition of some of the results");
    };
    reading_ = log_.read_marked(ListTable::stream_of(id), 0, kLastKey, Catalog::kMaxBytes, done);
  }

  void unpack(const wire::ListView& list) {
    if (query_.kind() == wire::Query::DEFINITION) page_.set_definition(list.SerializeAsString());
    try {
      for (const Found& found : found_) {
        *page_.add_results() = lists::unpack(found.result, list, found.decided_at_ns);
      }
    } catch (const Error& error) {
      return fail(error.what());
    }
    finish();
  }

  void fail(const std::string& error) {
    page_.Clear();
    page_.set_error(error);
    finish();
  }

  /// The reply may destroy this.
  void finish() {
    wire::Page page = std::move(page_);
    std::exchange(reply_, nullptr)(page);
  }

  wire::Query query_;
  log::ReplicatedLog& log_;
  const Ledger& ledger_;
  std::function<void(wire::Page&)> reply_;
  std::int64_t from_ = 0;
  std::int64_t to_ = 0;
  bool looks_ahead_ = false;
  int reads_ = 0;
  std::size_t bytes_ = 0;
  lists::EditBase base_;
  std::vector<Found> found_;
  wire::Page page_;
  Handle reading_;
};

}  // namespace

wire::Result lineage_of(const std::string& view, std::int64_t version, const Ledger& ledger) {
  wire::Result lineage;
  lineage.set_version(version);
  lineage.set_follows(ledger.lists().chain(view).last());
  // While it has no name, the absences of a view of the whole market are left out.
  ledger.gaps().explain(lineage);
  lineage.set_view(view);
  ledger.lists().explain(lineage, ledger.settings().step_s());
  return lineage;
}

bool concerns(const wire::Query& query, const Ledger& ledger) {
  if (!query.with_private()) return false;
  if (query.kind() == wire::Query::DEFINITION || query.kind() == wire::Query::ENDING) return true;
  if (!asks_for_results(query)) return false;
  const std::string& view = query.view();
  if (ledger.lists().chain(view).last() != 0) return true;
  return wire::find_view(ledger.settings(), view) == nullptr &&
         ledger.results().last(view) == Version{} &&
         (ledger.lists().definition(view) || ledger.lists().forgotten_until() != 0);
}

bool is_shared(const wire::Query& query, const Ledger& ledger) {
  return asks_for_results(query) && concerns(query, ledger) &&
         ledger.results().last(query.view()) != Version{};
}

void merge(const wire::Query& query, wire::Page& page, wire::Page other) {
  if (!other.error().empty()) page = other;
  if (!page.error().empty()) return;
  if (page.next() == 0 || (other.next() != 0 && other.next() < page.next())) {
    page.set_next(other.next());
  }
  std::map<std::int64_t, wire::Result> found;
  for (wire::Page* each : {&page, &other}) {
    for (wire::Result& result : *each->mutable_results()) {
      const std::int64_t version = result.version();
      if (page.next() == 0 || version < page.next()) found.try_emplace(version, std::move(result));
    }
  }
  page.clear_results();
  for (auto& [version, result] : found) {
    if (query.kind() == wire::Query::NEWEST_RESULT) page.clear_results();
    *page.add_results() = std::move(result);
    if (query.only_first()) break;
  }
}

std::int64_t known_until(const wire::Query& query, const Ledger& ledger) {
  if (query.kind() == wire::Query::ENDING) return -1;
  if (asks_for_results(query)) return ledger.lists().chain(query.view()).last();
  return static_cast<std::int64_t>(ledger.catalog().revision());
}

bool starts_late(const wire::Query& query, const log::ReplicatedLog& log, const Ledger& ledger) {
  if (query.kind() == wire::Query::DEFINITION) {
    return !log.first_key(ListTable::stream_of(static_cast<std::uint64_t>(query.from())));
  }
  const std::int64_t from = query.kind() == wire::Query::RESULTS
                                ? first_possible(query.from(), query, ledger.lists())
                                : std::min(query.to(), known_until(query, ledger));
  return ListTable::first_key(lists::start_of_run(query.view(), from)) <
         log.first_key(ListTable::stream_of(query.view())).value_or(kLastKey);
}

Handle read(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
            std::function<void(wire::Page&)> reply) {
  const auto reading = std::make_shared<Reading>(query, log, ledger, std::move(reply));
  reading->start();
  return reading;
}

}  // namespace comove::list_queries
