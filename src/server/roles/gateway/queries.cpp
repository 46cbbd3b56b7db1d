#include "roles/gateway/queries.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

constexpr std::size_t kPageBytes = 1 << 20;

using Reply = std::function<void(wire::Page&)>;

wire::Record parse(const log::Record& stored) {
  wire::Record record;
  invariant(record.ParseFromString(stored.payload), "a stored record parses");
  return record;
}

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

Handle summary(const log::Status& status, const Ledger& ledger, const Reply& reply) {
  wire::Page page;
  wire::Summary& summary = *page.mutable_summary();
  *summary.mutable_head() = ledger.head();
  for (const std::string& name : ledger.book().symbols().names()) summary.add_symbols(name);
  summary.set_first_position(status.first);
  summary.set_last_position(status.applied);
  return reply_now(page, reply);
}

Handle steps(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
             const Reply& reply) {
  const auto add = [&ledger, all = query.all_symbols()](log::Record& stored, wire::Page& page) {
    wire::Step& step = *page.add_steps() = std::move(*parse(stored).mutable_seal());
    page.set_next(stored.key + 1);
    if (!all || page.steps_size() > 1) return;
    step.clear_new_symbols();
    for (const SymbolId symbol : ledger.book().instruments().first(step.returns_size())) {
      step.add_new_symbols(ledger.book().symbols().name(symbol));
    }
  };
  return log.read_marked(kStepStream, query.from(), query.to(), kPageBytes, paged(add, reply));
}

void add_result(log::Record& stored, wire::Page& page) {
  *page.add_results() = std::move(*parse(stored).mutable_result());
  page.set_next(stored.key + 1);
}

/// The log reads only forwards. But the first result after the version names the one before it.
Handle newest_result(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                     const Reply& reply) {
  const std::int64_t last = count(ledger.last_result(query.view()));
  if (query.to() >= last) {
    wire::Page page;
    if (last != 0) *page.add_results() = ledger.results().at(query.view());
    return reply_now(page, reply);
  }
  const std::string stream = result_stream(query.view());
  const auto reading = std::make_shared<Handle>();
  const auto reply_once = [reply](wire::Page& page) {
    page.clear_next();
    reply(page);
  };
  const auto read_previous = [&log, stream, reply_once, slot = reading.get()](wire::Page& page) {
    if (page.results().empty()) return reply_once(page);
    const std::int64_t version = page.results(0).follows();
    *slot = log.read_marked(stream, version, version, 1, paged(add_result, reply_once));
  };
  *reading = log.read_marked(stream, query.to() + 1, last, 1, paged(add_result, read_previous));
  return reading;
}

Handle records(const wire::Query& query, log::ReplicatedLog& log, const Reply& reply) {
  const auto add = [](log::Record& stored, wire::Page& page) {
    page.add_records(std::move(stored.payload));
    page.set_next(stored.index + 1);
  };
  return log.read(query.from(), query.to(), kPageBytes, paged(add, reply));
}

/// The last `to` for which a replica knows the whole answer without asking the others.
std::int64_t known_until(const wire::Query& query, const log::Status& status,
                         const Ledger& ledger) {
  switch (query.kind()) {
    case wire::Query::SUMMARY:
      return -1;
    case wire::Query::STEPS:
      return count(ledger.book().sealed());
    case wire::Query::RESULTS:
    case wire::Query::NEWEST_RESULT:
      return count(ledger.last_result(query.view()));
    case wire::Query::RECORDS:
      return status.applied;
    default:
      throw Error("a query has the unknown kind {}", static_cast<int>(query.kind()));
  }
}

/// Where this replica's log starts, if that may be too late for the query. Otherwise 0.
std::int64_t late_start(const wire::Query& query, const log::ReplicatedLog& log,
                        const Ledger& ledger) {
  const log::Status status = log.status();
  const std::int64_t known = known_until(query, status, ledger);
  if (status.whole || known <= 0) return 0;
  const std::string stream =
      query.kind() == wire::Query::STEPS ? kStepStream : result_stream(query.view());
  const auto lacks = [&](std::int64_t key) {
    return key < log.first_key(stream).value_or(known + 1);
  };
  bool is_late = false;
  if (query.kind() == wire::Query::RECORDS) {
    is_late = std::cmp_less(query.from(), status.first);
  } else if (query.kind() == wire::Query::NEWEST_RESULT) {
    is_late = query.to() < known && lacks(query.to());
  } else {
    is_late = lacks(query.from());
  }
  return is_late ? static_cast<std::int64_t>(status.first) : 0;
}

Handle decline(const std::string& reason, const Reply& reply) {
  wire::Page page;
  page.set_error(reason);
  return reply_now(page, reply);
}

/// Answers from what this replica has applied.
Handle read(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
            const Reply& send) {
  // The start of the log can move either way during the read.
  const Reply reply = [=, &log, &ledger,
                       before = late_start(query, log, ledger)](wire::Page& page) {
    page.set_starts_late_at(std::max(before, late_start(query, log, ledger)));
    if (query.kind() == wire::Query::RECORDS && query.from() != 0 && page.starts_late_at() != 0) {
      decline("retention has dropped the records that were being read", send);
    } else {
      send(page);
    }
  };
  switch (query.kind()) {
    case wire::Query::STEPS:
      return steps(query, log, ledger, reply);
    case wire::Query::RESULTS:
      return log.read_marked(result_stream(query.view()), query.from(), query.to(), kPageBytes,
                             paged(add_result, reply));
    case wire::Query::NEWEST_RESULT:
      return newest_result(query, log, ledger, reply);
    case wire::Query::RECORDS:
      return records(query, log, reply);
    default:
      return summary(log.status(), ledger, reply);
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
                    const Reply& reply) {
  if (query.from() < 0 || query.to() < 0) throw Error("a query's range must not be negative");
  if (query.view().size() > 64) throw Error("a view's name has at most 64 characters");
  const log::Status status = log.status();
  if (status.gated || !committed.is_started()) return decline("the gateway is catching up", reply);
  const std::int64_t known = known_until(query, status, committed);
  if (query.to() <= known) return read(query, log, committed, reply);
  if (status.leading) return read_confirmed(query, log, committed, reply);
  if (query.kind() != wire::Query::NEWEST_RESULT && known > 0 && query.from() <= known) {
    return read_until(known, query, log, committed, reply);
  }
  if (!status.disk_error.empty()) {
    return decline("a gateway cannot store: " + status.disk_error, reply);
  }
  return decline(status.leader ? "the gateway does not lead" : "the gateways have no quorum",
                 reply);
}

}  // namespace comove
