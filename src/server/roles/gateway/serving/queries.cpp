#include "roles/gateway/serving/queries.hpp"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "catalog/audit.hpp"
#include "roles/gateway/lists/list_queries.hpp"
#include "roles/gateway/serving/entry_reader.hpp"
#include "roles/gateway/sites/known_sites.hpp"
#include "roles/gateway/state/past_names.hpp"
#include "roles/gateway/state/stored_seal.hpp"
#include "wire/result.hpp"
#include "wire/varints.hpp"

namespace comove {
namespace {

constexpr std::size_t kPageBytes = 1 << 20;
/// A page of results is many short names, and the log waits while they are parsed.
constexpr std::size_t kResultPageBytes = 128 << 10;

std::size_t page_bytes(const wire::Query& query) {
  if (query.only_first()) return 1;
  return query.kind() == wire::Query::RESULTS ? kResultPageBytes : kPageBytes;
}

using Reply = std::function<void(wire::Page&)>;

wire::Record parse(const log::Record& stored) {
  wire::Record record;
  invariant(record.ParseFromString(stored.payload), "a stored record parses");
  return record;
}

/// A message that is only to be sent can take fields that are encoded already. They go out after
/// the others, as those do that the library does not know.
struct Encoded : google::protobuf::MessageLite {
  static void add(int field, std::string_view bytes, MessageLite& message) {
    auto& metadata = message.*&Encoded::_internal_metadata_;
    wire::append_field(field, bytes, *metadata.mutable_unknown_fields<std::string>());
  }
};

/// A callback that lets `add` put each record on a page, and then replies with it.
log::ReplicatedLog::ReadCallback paged(std::function<void(log::Record&, wire::Page&)> add,
                                       Reply reply) {
  return [add = std::move(add), reply = std::move(reply)](log::ReadResult result) {
    wire::Page page;
    page.set_error(result.error);
    for (log::Record& stored : result.records) add(stored, page);
    if (!result.more) page.clear_next();
    reply(page);
  };
}

Handle reply_now(wire::Page& page, const Reply& reply) {
  reply(page);
  return nullptr;
}

Handle summary(const wire::Query& query, const log::ReplicatedLog& log, const Ledger& ledger,
               const Reply& reply) {
  const log::Status status = log.status();
  wire::Page page;
  wire::Summary& summary = *page.mutable_summary();
  *summary.mutable_head() = ledger.head();
  for (const std::string& name : ledger.book().symbols().names()) {
    Encoded::add(wire::Summary::kSymbolsFieldNumber, name, summary);
  }
  if (query.last_prices()) {
    const auto add = [&](const Tick& tick, auto& prices) {
      if (tick.price == 0) return;
      wire::Summary::LastPrice& last = *prices.Add();
      last.set_symbol(ledger.book().symbols().name(tick.symbol));
      last.set_time_ns(tick.time_ns);
      last.set_bid_plus_ask(tick.price);
    };
    for (const auto& [tick, seen] : ledger.book().listings().all())
      add(tick, *summary.mutable_last_prices());
    if (!query.line().empty()) {
      const wire::Floor floor = ledger.lines().floor_of(query.line(), ledger.sealed());
      for (const Tick& tick : ledger.book().newest_open(floor.time_ns()))
        add(tick, *summary.mutable_open_prices());
    }
    ledger.book().splits().save(*summary.mutable_splits());
  }
  summarize_sites(ledger, log.roster().lineage().restore().is_drill(), query.all_lines(), summary);
  summary.set_first_position(status.first);
  summary.set_last_position(status.applied);
  return reply_now(page, reply);
}

/// Runs `read`, and has `complete` add to its page before the reply. Either may answer at once.
Handle in_two_stages(const std::function<Handle(Reply)>& read,
                     std::function<Handle(wire::Page&)> complete) {
  const auto stages = std::make_shared<std::pair<Handle, Handle>>();
  stages->first =
      read([complete = std::move(complete), weak = std::weak_ptr(stages)](wire::Page& page) {
        const auto alive = weak.lock();
        alive->second = complete(page);
      });
  return stages;
}

/// Has the page's first step list the holder of every slot.
Handle name_slots(wire::Page& first, log::ReplicatedLog& log, const Ledger& ledger,
                  const Reply& reply) {
  if (first.steps().empty()) return reply_now(first, reply);
  const Version version = to_version(first.steps(0).version());
  const auto done = [own = std::make_shared<wire::Page>(std::move(first)),
                     reply](PastNames& found) {
    wire::Page& page = *own;
    if (!found.error.empty() || found.resumes_at != Version{}) {
      page.Clear();
      page.set_error(found.error);
      page.set_next(count(found.resumes_at));
      return reply(page);
    }
    wire::Step& step = *page.mutable_steps(0);
    found.names.resize(step.returns_size());
    step.clear_new_symbols();
    for (const std::string& name : found.names) {
      Encoded::add(wire::Step::kNewSymbolsFieldNumber, name, step);
    }
    step.clear_reassigned();
    reply(page);
  };
  return find_past_names(log, ledger, PastNames::Table::kSlots, version, done);
}

Handle steps(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
             const Reply& reply) {
  const auto add = [names_first = query.all_symbols()](log::Record& stored, wire::Page& page) {
    if (names_first && page.steps().empty()) {
      *page.add_steps() = std::move(*parse(stored).mutable_seal());
    } else {
      Encoded::add(wire::Page::kStepsFieldNumber, StoredSeal(stored.payload).step, page);
    }
    page.set_next(stored.key + 1);
  };
  const auto read = [&](const Reply& next) {
    return log.read_marked(kStepStream, query.from(), query.to(), page_bytes(query),
                           paged(add, next));
  };
  if (!query.all_symbols()) return read(reply);
  return in_two_stages(read, [&log, &ledger, reply](wire::Page& page) {
    return name_slots(page, log, ledger, reply);
  });
}

void add_result(log::Record& stored, wire::Page& page) {
  *page.add_results() = std::move(*parse(stored).mutable_result());
  page.set_next(stored.key + 1);
}

/// The view's early results that the query counts, up to the end of its range.
std::vector<ResultTable::Shared> early_results(const wire::Query& query, const Ledger& ledger) {
  std::vector<ResultTable::Shared> found;
  for (const ResultTable::Shared& result : ledger.results().view(query.view()).early) {
    if (query.groups_first() && result->version() <= query.to()) found.push_back(result);
  }
  return found;
}

/// Final results come from the log and early ones from the ledger, both as they are at the call.
Handle results(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
               const Reply& reply) {
  const Reply finish = [query, early = early_results(query, ledger), reply](wire::Page& page) {
    auto& found = *page.mutable_results();
    if (!query.groups_first()) {
      found.erase(std::remove_if(found.begin(), found.end(), std::not_fn(wire::is_whole)),
                  found.end());
    }
    for (const ResultTable::Shared& result : early) {
      if (page.next() != 0 || !page.error().empty()) break;
      if (result->version() < query.from()) continue;
      *found.Add() = *result;
      if (page.ByteSizeLong() >= page_bytes(query)) page.set_next(result->version() + 1);
    }
    reply(page);
  };
  const std::int64_t to = std::min(query.to(), count(ledger.results().last_final(query.view())));
  if (query.from() > to) {
    wire::Page page;
    return reply_now(page, finish);
  }
  return log.read_marked(result_stream(query.view()), query.from(), to, page_bytes(query),
                         paged(add_result, finish));
}

/// Replies with the oldest final result of the query's view from `from` to `to`, if there is one.
Handle read_result(const wire::Query& query, std::int64_t from, std::int64_t to,
                   log::ReplicatedLog& log, const Reply& reply) {
  return log.read_marked(result_stream(query.view()), from, to, 1,
                         paged(add_result, [reply](wire::Page& page) {
                           page.clear_next();
                           reply(page);
                         }));
}

/// The log reads only forwards. But the first result after the version names the one before it.
Handle newest_final_result(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                           const Reply& reply) {
  const std::int64_t last = count(ledger.results().last_final(query.view()));
  if (query.to() >= last) {
    wire::Page page;
    if (last != 0) *page.add_results() = *ledger.results().view(query.view()).last_final;
    return reply_now(page, reply);
  }
  return in_two_stages(
      [&](const Reply& next) { return read_result(query, query.to() + 1, last, log, next); },
      [query, &log, reply](wire::Page& page) {
        if (page.results().empty()) return reply_now(page, reply);
        // It names a later one if those between have been deleted.
        const std::int64_t version = std::min(page.results(0).follows(), query.to());
        return read_result(query, version, version, log, reply);
      });
}

Handle newest_result(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                     const Reply& reply) {
  if (const auto early = early_results(query, ledger); !early.empty()) {
    wire::Page page;
    *page.add_results() = *early.back();
    return reply_now(page, reply);
  }
  return in_two_stages(
      [&](const Reply& next) { return newest_final_result(query, log, ledger, next); },
      [query, &log, reply](wire::Page& page) {
        if (query.groups_first() || page.results().empty() || wire::is_whole(page.results(0))) {
          return reply_now(page, reply);
        }
        const std::int64_t version = page.results(0).whole_before();
        return read_result(query, version, version, log, reply);
      });
}

/// For a name that a list view and a view of the whole market have had in turn.
Handle shared_results(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                      const Reply& reply) {
  return in_two_stages(
      [&](const Reply& next) { return list_queries::read(query, log, ledger, next); },
      [query, &log, &ledger, reply](wire::Page& of_list) {
        const auto read = query.kind() == wire::Query::RESULTS ? results : newest_result;
        return read(query, log, ledger, [query, of_list, reply](wire::Page& page) {
          list_queries::merge(query, page, of_list);
          reply(page);
        });
      });
}

/// Turns a page of records into an error, if there is one.
void note_failure(wire::Page& page, const std::string& error, log::Index damage_ends) {
  if (error.empty()) return;
  page.Clear();
  page.set_error(error);
  page.set_damage_ends(static_cast<std::int64_t>(damage_ends));
}

/// Adds the table of symbols, as it stood at position `start`, where the page begins.
Handle name_symbols(wire::Page& first, log::Index start, log::ReplicatedLog& log,
                    const Ledger& ledger, const Reply& reply) {
  // After a loss the reader asks for the names again.
  const bool needs_none = first.records().empty() && first.ends_in_loss();
  if (!first.error().empty() || needs_none) return reply_now(first, reply);
  const Version sealed = to_version(first.sealed_before());
  const auto done = [page = std::move(first), reply](PastNames& found) mutable {
    if (found.resumes_at != Version{}) {
      found.error = "the log has lost the entries that would name the symbols of some quotes";
    }
    note_failure(page, found.error, found.damage_ends);
    page.mutable_symbols()->Assign(found.names.begin(), found.names.end());
    reply(page);
  };
  return find_past_names(log, ledger, PastNames::Table::kSymbols, sealed, done, start);
}

/// Adds the last version that was sealed before position `start`. The next seal names it.
Handle find_sealed_before(wire::Page& first, log::Index start, log::ReplicatedLog& log,
                          const Ledger& ledger, const Reply& reply) {
  if (!first.error().empty()) return reply_now(first, reply);
  const std::int64_t newest = count(ledger.sealed());
  const auto done = [page = std::move(first), newest, reply](const log::ReadResult& seals) mutable {
    page.set_sealed_before(
        seals.records.empty() ? newest : count(StoredSeal(seals.records[0].payload).previous));
    note_failure(page, seals.error, seals.damage_ends);
    reply(page);
  };
  return log.read_marked(kStepStream, 0, newest, 1, done, start, log::ReplicatedLog::Gaps::kFail);
}

/// Where a replica's answer to a query for records can start. Only a reader that has the symbols
/// named again after each gap is given what lies before one.
struct RecordsStart {
  log::Index first = 0;
  bool is_whole = false;

  RecordsStart(const wire::Query& query, const log::Status& status)
      : first(query.all_symbols() ? status.first_kept : status.first),
        is_whole(query.all_symbols() ? status.keeps_oldest : status.whole) {}
};

bool is_private(const log::Record& stored) {
  const wire::Record record = parse(stored);
  return record.has_catalog() || record.has_lists() || record.has_past_definition();
}

/// The changes' parts of the audit trail. Each gives its time, and as `seen` the revision before
/// it, so a reader can tell what is missing. One with no time ends them.
Handle catalog_changes(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                       const Reply& reply) {
  const auto put = [](const wire::CatalogChange& change, wire::Page& page) {
    wire::Record record;
    record.set_catalog(change.SerializeAsString());
    page.add_records(record.SerializeAsString());
  };
  // Only a node may ask for other keys, since they may be private.
  if (query.with_private() && !query.keys().empty()) return read_entries(query, log, reply);
  const auto add = [put](log::Record& stored, wire::Page& page) {
    page.set_next(stored.key + 1);
    wire::CatalogChange change;
    wire::CatalogChange wanted;
    invariant(change.ParseFromString(parse(stored).catalog()), "a change to the catalog parses");
    for (const wire::CatalogEntry& entry : change.writes()) {
      if (entry.key().starts_with(kAuditPrefix)) *wanted.add_writes() = entry;
    }
    wanted.set_seen(stored.key - 1);
    wanted.set_time_ns(std::max<std::int64_t>(change.time_ns(), 1));
    put(wanted, page);
  };
  wire::CatalogChange end;
  end.set_seen(std::min<std::uint64_t>(query.to(), ledger.catalog().revision()));
  const auto finish = [put, end, reply](wire::Page& page) {
    if (page.next() == 0 && page.error().empty()) put(end, page);
    reply(page);
  };
  return log.read_marked(kCatalogStream, query.from(), query.to(), page_bytes(query),
                         paged(add, finish));
}

/// Reads one page of records. One whose quotes are to be named ends where entries are lost.
Handle read_records(const wire::Query& query, log::ReplicatedLog& log, const Reply& reply) {
  const auto done = [reply, with_private = query.with_private()](log::ReadResult result) {
    wire::Page page;
    note_failure(page, result.error, result.damage_ends);
    for (log::Record& stored : result.records) {
      if (page.ends_in_loss() && !stored.is_lost) break;
      page.set_ends_in_loss(stored.is_lost);
      if (!stored.is_lost && (with_private || !is_private(stored))) {
        page.add_records(std::move(stored.payload));
      }
      page.set_next(stored.index + 1);
      if (stored.is_gap) page.set_starts_late_at(page.next());
    }
    if (!result.more && !page.ends_in_loss()) page.clear_next();
    reply(page);
  };
  using enum log::ReplicatedLog::Losses;
  return log.read(query.from(), query.to(), page_bytes(query), done,
                  query.all_symbols() ? kReport : kSkip);
}

Handle records(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
               const Reply& reply) {
  if (query.from() != 0 && !query.after_loss()) return read_records(query, log, reply);
  const RecordsStart before(query, log.status());
  const bool from_origin = query.from() == 0 && before.is_whole;
  const log::Index start = std::max<log::Index>(query.from(), before.first);
  const Reply finish = [start, query, &log, reply](wire::Page& page) {
    if (query.from() == 0 && RecordsStart(query, log.status()).first != start) {
      note_failure(page, "retention moved the start of the log", 0);
    }
    reply(page);
  };
  const auto read = [&](const Reply& next) { return read_records(query, log, next); };
  const auto read_with_version = [&](const Reply& next) {
    if (from_origin) return read(next);
    return in_two_stages(read, [start, &log, &ledger, next](wire::Page& page) {
      return find_sealed_before(page, start, log, ledger, next);
    });
  };
  if (!query.all_symbols()) return read_with_version(finish);
  return in_two_stages(read_with_version, [=, &log, &ledger](wire::Page& page) {
    // From format 2 on, each record gives the numbers of the symbols that it adds.
    wire::Record first;
    const bool names_itself = from_origin && !page.records().empty() &&
                              first.ParseFromString(page.records(0)) && first.format() > 1;
    return names_itself ? reply_now(page, finish) : name_symbols(page, start, log, ledger, finish);
  });
}

/// The last `to` for which a replica knows the whole answer without asking the others.
std::int64_t known_until(const wire::Query& query, const log::Status& status,
                         const Ledger& ledger) {
  if (list_queries::is_shared(query, ledger)) {
    return std::max(list_queries::known_until(query, ledger),
                    count(ledger.results().last_final(query.view())));
  }
  if (list_queries::concerns(query, ledger)) return list_queries::known_until(query, ledger);
  switch (query.kind()) {
    case wire::Query::SUMMARY:
      return -1;
    case wire::Query::STEPS:
      return count(ledger.sealed());
    case wire::Query::RESULTS:
    case wire::Query::NEWEST_RESULT:
      // An early result may have become final meanwhile, so only the leader can vouch for one.
      return count(ledger.results().last_final(query.view()));
    case wire::Query::RECORDS:
      return status.applied;
    case wire::Query::CATALOG_CHANGES:
      return static_cast<std::int64_t>(ledger.catalog().revision());
    default:
      throw Error("a query has the unknown kind {}", static_cast<int>(query.kind()));
  }
}

/// Where this replica's log starts, if that may be too late for the query. Otherwise 0.
std::int64_t late_start(const wire::Query& query, const log::ReplicatedLog& log,
                        const Ledger& ledger) {
  const log::Status status = log.status();
  const std::int64_t known = known_until(query, status, ledger);
  const bool needs_quotes = query.kind() == wire::Query::RECORDS;
  const RecordsStart records(query, status);
  if ((needs_quotes ? records.is_whole : status.all_marks) || known <= 0) return 0;
  const std::string stream = query.kind() == wire::Query::STEPS ? kStepStream
                             : query.kind() == wire::Query::CATALOG_CHANGES
                                 ? kCatalogStream
                                 : result_stream(query.view());
  const auto lacks = [&](std::int64_t key) {
    return key < log.first_key(stream).value_or(known + 1);
  };
  bool is_late = false;
  if (list_queries::concerns(query, ledger)) {
    is_late = list_queries::starts_late(query, log, ledger) ||
              (list_queries::is_shared(query, ledger) && lacks(query.from()));
  } else if (needs_quotes) {
    is_late = std::cmp_less(query.from(), records.first);
  } else if (query.kind() == wire::Query::NEWEST_RESULT) {
    is_late = query.to() < known && lacks(query.to());
  } else {
    is_late = lacks(query.from());
  }
  return is_late ? static_cast<std::int64_t>(needs_quotes ? records.first : status.first_marked)
                 : 0;
}

Handle decline(const std::string& reason, const Reply& reply) {
  wire::Page page;
  page.set_error(reason);
  return reply_now(page, reply);
}

/// A quote that counts for a version is no older than the version before, or follows its seal.
Handle position(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                const Reply& reply) {
  const auto done = [first = log.status().first, reply](log::Index found,
                                                        const std::string& error) {
    wire::Page page;
    page.set_error(error);
    if (found > first) page.mutable_summary()->set_first_position(found);
    reply(page);
  };
  return log.seek({kStepStream, query.from() - ledger.settings().step_s()}, done);
}

/// Answers from what this replica has applied.
Handle read(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
            const Reply& send) {
  // The start of the log can move either way during the read.
  const Reply reply = [=, &log, &ledger,
                       before = late_start(query, log, ledger)](wire::Page& page) {
    const std::int64_t gap_ends = page.starts_late_at();
    page.set_starts_late_at(std::max(before, late_start(query, log, ledger)));
    if (query.kind() == wire::Query::RECORDS && query.from() != 0 && page.starts_late_at() != 0) {
      const std::int64_t start = page.starts_late_at();
      page.Clear();
      page.set_error("retention has dropped the records that were being read");
      page.set_starts_late_at(start);
    } else if (gap_ends != 0 && query.from() != 0) {
      page.set_starts_late_at(gap_ends);  // Another replica may have what is a gap here.
    }
    if (page.starts_late_at() != 0) {
      page.set_start_is_lost(std::cmp_greater(page.starts_late_at(), log.status().first_owed));
      for (const std::size_t rank : log.keepers(query.kind() != wire::Query::RECORDS)) {
        page.add_keepers(rank);
      }
    }
    send(page);
  };
  if (list_queries::is_shared(query, ledger)) return shared_results(query, log, ledger, reply);
  if (list_queries::concerns(query, ledger)) return list_queries::read(query, log, ledger, reply);
  switch (query.kind()) {
    case wire::Query::STEPS:
      return steps(query, log, ledger, reply);
    case wire::Query::RESULTS:
      return results(query, log, ledger, reply);
    case wire::Query::NEWEST_RESULT:
      return newest_result(query, log, ledger, reply);
    case wire::Query::RECORDS:
      return records(query, log, ledger, reply);
    case wire::Query::CATALOG_CHANGES:
      return catalog_changes(query, log, ledger, reply);
    default:
      return summary(query, log, ledger, reply);
  }
}

/// Answers the part of a range up to `known`, and leaves the rest to another page.
Handle read_until(std::int64_t known, wire::Query query, log::ReplicatedLog& log,
                  const Ledger& ledger, const Reply& reply) {
  query.set_to(known);
  return read(query, log, ledger, [known, reply](wire::Page& page) {
    if (page.next() == 0) page.set_next(known + 1);
    reply(page);
  });
}

/// A leader may have been replaced without knowing, so it first makes sure.
Handle read_confirmed(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                      const Reply& reply) {
  const auto stages = std::make_shared<std::pair<Handle, Handle>>();
  stages->first =
      log.confirm_current([=, &log, &ledger, weak = std::weak_ptr(stages)](bool confirmed) {
        const auto alive = weak.lock();
        alive->second = confirmed ? read(query, log, ledger, reply)
                                  : decline("the gateway no longer leads", reply);
      });
  return stages;
}

}  // namespace

Handle answer_query(const wire::Query& query, log::ReplicatedLog& log, const Ledger& committed,
                    const Reply& send) {
  const Reply reply = [&log, send](wire::Page& page) {
    if (page.error().empty()) *page.mutable_place() = log.place();
    send(page);
  };
  if (query.from() < 0 || query.to() < 0) throw Error("a query's range must not be negative");
  if (query.view().size() > lists::kMaxNameBytes) throw Error("a view's name is too long");
  const log::Status status = log.status();
  if (status.gated || !committed.is_started()) return decline("the gateway is catching up", reply);
  if (const auto fate = log.fate_of(query.seen()); fate != log::ReplicatedLog::Fate::kKept) {
    wire::Page page;
    page.set_is_lost(fate == log::ReplicatedLog::Fate::kLost);
    page.set_error(
        page.is_lost()
            ? "the log has lost its end while it was being read, as by a restore; read it again"
            : "the gateway is catching up");
    return reply_now(page, reply);
  }
  const bool wants_oldest =
      query.kind() == wire::Query::RECORDS && query.all_symbols() && query.from() == 0;
  if (wants_oldest && status.awaits_shelf) return decline("the gateway is copying history", reply);
  if (query.kind() == wire::Query::POSITION) return position(query, log, committed, reply);
  const std::int64_t known = known_until(query, status, committed);
  if (query.to() <= known) return read(query, log, committed, reply);
  if (status.leading) return read_confirmed(query, log, committed, reply);
  if (query.kind() != wire::Query::NEWEST_RESULT && known > 0 && query.from() <= known) {
    return read_until(known, query, log, committed, reply);
  }
  if (!status.disk_error.empty()) {
    return decline("a gateway cannot store: " + status.disk_error, reply);
  }
  wire::Page page;
  page.set_error(status.leader ? "the gateway does not lead" : "the gateways have no quorum");
  page.set_needs_leader(true);
  return reply_now(page, reply);
}

}  // namespace comove
