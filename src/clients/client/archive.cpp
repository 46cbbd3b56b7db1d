#include "client/archive.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace comove {
namespace {

/// A gateway that takes longer than this is not given up on, but the next is asked too.
constexpr Duration kAnswerWait = 300ms;
/// The pause after every gateway has declined.
constexpr Duration kRoundPause = 25ms;

wire::Query make_query(wire::Query::Kind kind, Version from, Version to, std::string_view view) {
  wire::Query query;
  query.set_kind(kind);
  query.set_from(std::max<std::int64_t>(count(from), 0));
  query.set_to(std::max<std::int64_t>(count(to), 0));
  query.set_view(std::string(view));
  return query;
}

wire::Query make_first_query(wire::Query::Kind kind, Version from, std::string_view view) {
  wire::Query query = make_query(kind, from, Version::max(), view);
  query.set_only_first(true);
  return query;
}

void parse_record(const std::string& bytes, wire::Record& record) {
  if (!record.ParseFromString(bytes)) throw Error("a gateway sent a malformed record");
  const wire::Formats own = wire::own_formats();
  if (record.format() > own.newest) throw Error("{}", wire::why_unspoken(own, record.format()));
}

}  // namespace

/// The caller's handle owns it, through a wrapper that marks it over when dropped.
struct Archive::Request : std::enable_shared_from_this<Request> {
  wire::Query query;
  std::function<void(wire::Page&, Request&)> unpack;
  Done done;
  Done on_overtaken;
  bool over = false;
  std::size_t gateway = 0;
  std::size_t attempts = 0;
  /// The gateways that have had their turn in this round.
  std::set<std::size_t> asked;
  /// Whether one has said that only the leader can give this page.
  bool needs_leader = false;
  /// Whether one has lacked any page. Then the gateway that had it is likely to have the next.
  bool was_lacking = false;
  Duration waited{};  ///< Counted by our timers, so that our own pause does not use it up.
  Handle timer;
  /// The gateways whose logs start too late for this page, and the best of their answers.
  std::set<std::size_t> late;
  wire::Page best;
  /// Those, and the ones that have declined the page because they lack it.
  std::set<std::size_t> answered;
  /// By gateway, why it last declined the page.
  std::map<std::size_t, std::string> reasons;
  /// Whether a gateway has declined this page because retention has dropped its start.
  bool is_overtaken = false;
  /// Whether one has declined it for damage.
  bool is_damaged = false;
  /// By gateway that cannot give the page from its start, the next position that it may have.
  std::map<std::size_t, std::int64_t> resumes;
  /// Whether damaged records have been passed over since the last page.
  bool has_skipped = false;
  /// Whether steps must have their slots named after a gap, and the last that was given.
  bool names_slots = false;
  std::optional<std::int64_t> last_step;

  /// Ends the page before a step whose slots may have changed hands in steps that are gone. Returns
  /// whether there is one.
  bool cut_at_gap(wire::Page& page) {
    if (!names_slots) return false;
    if (query.all_symbols()) last_step.reset();
    auto& steps = *page.mutable_steps();
    for (auto step = steps.begin(); step != steps.end(); last_step = step++->version()) {
      if (step->previous() == last_step.value_or(step->previous())) continue;
      page.set_next(step->version());
      steps.erase(step, steps.end());
      return true;
    }
    return false;
  }

  void give(auto& items, const auto& each) {
    for (auto& item : items) {
      if (!over) each(item);
    }
  }
};

Archive::Archive(Env& env, const Cluster& cluster, std::string_view name, Duration patience,
                 Results results)
    : env_(env),
      patience_(patience),
      results_(results),
      is_node_(!cluster.credentials.secured() || !cluster.credentials.node_token.empty()),
      gateways_(env, cluster.addresses(RoleKind::kGateway), cluster.hello(name, wire::Hello::READ),
                [this](std::size_t rank) { return handlers_for(rank); }),
      preferred_(env.entropy() % gateways_.size()) {}

std::uint64_t Archive::changes_of_history() {
  const std::string before = std::exchange(history_, gateways_.history());
  if (!before.empty() && before != history_) ++changes_of_history_;
  return changes_of_history_;
}

Dialer::Handlers Archive::handlers_for(std::size_t gateway) {
  const auto on_message = [this, gateway](wire::Message& message) {
    if (history_.empty()) history_ = gateways_.history();
    receive(gateway, *message.mutable_archive()->mutable_page());
  };
  const auto on_close = [this, gateway](std::string_view reason) {
    last_failure_ = fmt::format("{}: {}", to_string(gateways_[gateway].address()), reason);
    if (!reason.starts_with(kRefusedPrefix)) return;
    for (const auto& [id, weak] : requests_) {
      if (const auto request = weak.lock()) request->reasons[gateway] = reason;
    }
  };
  return {.on_message = on_message, .on_close = on_close};
}

Handle Archive::summary(Each<wire::Summary> each, Done done, bool last_prices,
                        std::string_view line) {
  const auto unpack = [each = std::move(each)](wire::Page& page, Request&) {
    *page.mutable_summary()->mutable_place() = page.place();
    each(*page.mutable_summary());
  };
  wire::Query query = make_query(wire::Query::SUMMARY, {}, {}, {});
  query.set_last_prices(last_prices);
  query.set_line(std::string{line});
  return start(std::move(query), unpack, std::move(done));
}

Handle Archive::lines(Each<std::string> each, Done done) {
  const auto unpack = [each = std::move(each)](wire::Page& page, Request&) {
    for (std::string& line : *page.mutable_summary()->mutable_lines()) each(line);
  };
  wire::Query query = make_query(wire::Query::SUMMARY, {}, {}, {});
  query.set_all_lines(true);
  return start(std::move(query), unpack, std::move(done));
}

Handle Archive::steps(Version from, Version to, Each<wire::Step> each, Done done,
                      bool all_symbols) {
  wire::Query query = make_query(wire::Query::STEPS, from, to, {});
  query.set_all_symbols(all_symbols);
  return start_steps(std::move(query), std::move(each), std::move(done));
}

Handle Archive::first_step(Version version, Each<wire::Step> each, Done done) {
  return start_steps(make_first_query(wire::Query::STEPS, version, {}), std::move(each),
                     std::move(done));
}

Handle Archive::first_result(std::string_view view, Version version, Each<wire::Result> each,
                             Done done) {
  return start_results(make_first_query(wire::Query::RESULTS, version, view), std::move(each),
                       std::move(done));
}

Handle Archive::start_steps(wire::Query query, Each<wire::Step> each, Done done) {
  const auto unpack = [each = std::move(each)](wire::Page& page, Request& request) {
    request.give(*page.mutable_steps(), each);
  };
  return start(std::move(query), unpack, std::move(done));
}

Handle Archive::results(std::string_view view, Version from, Version to, Each<wire::Result> each,
                        Done done) {
  return start_results(make_query(wire::Query::RESULTS, from, to, view), std::move(each),
                       std::move(done));
}

Handle Archive::newest_result(std::string_view view, Version version, Each<wire::Result> each,
                              Done done) {
  return start_results(make_query(wire::Query::NEWEST_RESULT, {}, version, view), std::move(each),
                       std::move(done));
}

Handle Archive::definition(std::string_view view, std::uint64_t id, Each<std::string> each,
                           Done done) {
  wire::Query query = make_query(wire::Query::DEFINITION, {}, {}, view);
  query.set_from(static_cast<std::int64_t>(id));
  query.set_to(query.from());
  const auto unpack = [each = std::move(each)](wire::Page& page, Request&) {
    if (!page.definition().empty()) each(*page.mutable_definition());
  };
  return start(std::move(query), unpack, std::move(done));
}

Handle Archive::ending(std::string_view view, Each<wire::Result> each, Done done) {
  return start_results(make_query(wire::Query::ENDING, {}, {}, view), std::move(each),
                       std::move(done));
}

Handle Archive::start_results(wire::Query query, Each<wire::Result> each, Done done) {
  query.set_groups_first(results_ == Results::kGroupsFirst);
  const auto unpack = [each = std::move(each)](wire::Page& page, Request& request) {
    request.give(*page.mutable_results(), each);
  };
  return start(std::move(query), unpack, std::move(done));
}

std::string Archive::RecordsStart::describe_dropped() const {
  const char* const cause = is_start_lost ? "the log has lost" : "retention has dropped";
  if (sealed == Version{}) return fmt::format("{} the oldest quotes", cause);
  return fmt::format("{} the quotes up to version {} and any later ones that were stored early",
                     cause, count(sealed));
}

Handle Archive::records(const wire::Summary& summary, Each<wire::Record> each, Done done,
                        Each<RecordsStart> on_start, bool with_symbols, Done on_overtaken,
                        std::int64_t from) {
  wire::Query query;
  query.set_kind(wire::Query::RECORDS);
  query.set_to(summary.last_position());
  query.set_from(std::min(from, query.to()));
  query.set_after_loss(from != 0);
  query.set_all_symbols(with_symbols);
  *query.mutable_seen() = summary.place();
  const auto unpack = [each = std::move(each), on_start = std::move(on_start), is_first = true,
                       ended_in_loss = false](wire::Page& page, Request& request) mutable {
    const bool is_gap = page.starts_late_at() == page.next();
    // A gateway that was refilled has a gap where the one that it copied had a damaged file.
    const bool is_damage = is_gap && page.start_is_lost();
    const bool is_after_loss = std::exchange(ended_in_loss, page.ends_in_loss() && !is_damage);
    const bool is_after_damage = std::exchange(request.has_skipped, is_damage);
    if ((std::exchange(is_first, false) || is_after_loss || is_after_damage) && on_start) {
      RecordsStart start{.is_whole = page.starts_late_at() == 0,
                         .is_start_lost = page.start_is_lost(),
                         .is_after_loss = is_after_loss,
                         .is_after_damage = is_after_damage,
                         .sealed = to_version(page.sealed_before()),
                         .symbols = {page.symbols().begin(), page.symbols().end()}};
      on_start(start);
    }
    wire::Record record;
    request.give(page.records(), [&](const std::string& bytes) {
      parse_record(bytes, record);
      each(record);
    });
  };
  return start(std::move(query), unpack, std::move(done), std::move(on_overtaken));
}

Handle Archive::position(Version version, Each<const std::int64_t> each, Done done) {
  const auto unpack = [each = std::move(each)](wire::Page& page, Request&) {
    each(page.summary().first_position());
  };
  return start(make_query(wire::Query::POSITION, version, {}, {}), unpack, std::move(done));
}

Handle Archive::catalog_changes(Each<wire::Record> each, Done done) {
  return start_changes(make_query(wire::Query::CATALOG_CHANGES, to_version(1), Version::max(), {}),
                       std::move(each), std::move(done));
}

Handle Archive::catalog_entries(const std::vector<std::pair<std::uint64_t, std::string>>& places,
                                Each<wire::Record> each, Done done) {
  const auto key = [](const auto& it) { return to_version(static_cast<std::int64_t>(it.first)); };
  wire::Query query =
      make_query(wire::Query::CATALOG_CHANGES, key(places.front()), key(places.back()), {});
  for (const auto& [revision, name] : places) {
    query.add_revisions(revision);
    query.add_keys(name);
  }
  return start_changes(std::move(query), std::move(each), std::move(done));
}

Handle Archive::carried_attachments(std::string_view gateway, Each<wire::Record> each, Done done) {
  return start_changes(make_query(wire::Query::ATTACHMENTS, {}, {}, gateway), std::move(each),
                       std::move(done));
}

Handle Archive::start_changes(wire::Query query, Each<wire::Record> each, Done done) {
  const auto unpack = [each = std::move(each)](wire::Page& page, Request& request) {
    wire::Record record;
    request.give(page.records(), [&](const std::string& bytes) {
      parse_record(bytes, record);
      each(record);
    });
  };
  return start(std::move(query), unpack, std::move(done));
}

Handle Archive::start(wire::Query query, std::function<void(wire::Page&, Request&)> unpack,
                      Done done, Done on_overtaken) {
  const auto request = std::make_shared<Request>();
  if (kept_to_.index() > query.seen().index()) *query.mutable_seen() = kept_to_;
  query.set_with_private(is_node_);
  request->names_slots = query.kind() == wire::Query::STEPS && query.all_symbols();
  request->query = std::move(query);
  request->unpack = std::move(unpack);
  request->done = std::move(done);
  request->on_overtaken = std::move(on_overtaken);
  request->gateway = preferred_;
  ask_for_page(*request);
  return Handle(request.get(), [request](void*) {
    request->over = true;
    request->timer.reset();
  });
}

/// Each page has its own id, so that only the first answer to it counts.
void Archive::ask_for_page(Request& request) {
  std::erase_if(requests_, [](const auto& entry) { return entry.second.expired(); });
  request.query.set_id(next_id_++);
  requests_[request.query.id()] = request.weak_from_this();
  if (request.gateway == leader_ && !request.was_lacking) request.gateway = preferred_;
  request.attempts = 0;
  request.asked.clear();
  request.needs_leader = false;
  request.waited = {};
  request.late.clear();
  request.answered.clear();
  request.reasons.clear();
  request.is_overtaken = request.is_damaged = false;
  request.resumes.clear();
  ask(request);
}

void Archive::ask(Request& request) {
  Dialer& gateway = gateways_[request.gateway];
  if (!gateway.is_open() || request.late.contains(request.gateway)) return move_on(request);
  wire::Message message;
  *message.mutable_archive()->mutable_query() = request.query;
  gateway.send(message);
  request.timer = env_.after(kAnswerWait, [this, &request] {
    request.waited += kAnswerWait;
    last_failure_ = "no answer";
    move_on(request);
    if (request.gateway != leader_) preferred_ = request.gateway;
  });
}

std::size_t Archive::next_gateway(Request& request) const {
  const std::size_t size = gateways_.size();
  request.asked.insert(request.gateway);
  if (request.asked.size() == size) request.asked.clear();
  if (request.needs_leader && leader_ && !request.asked.contains(*leader_)) return *leader_;
  for (std::size_t step = 1; step <= size; ++step) {
    const std::size_t rank = (request.gateway + step) % size;
    if (rank != leader_ && !request.asked.contains(rank)) return rank;
  }
  return leader_.value();
}

void Archive::note_leader(const wire::Page& page) {
  const std::size_t size = gateways_.size();
  if (!page.has_leader() || page.leader() >= size) return;
  leader_ = page.leader();
  if (preferred_ != leader_ || size == 1) return;
  preferred_ = (preferred_ + 1 + env_.entropy() % (size - 1)) % size;
}

void Archive::move_on(Request& request) {
  request.gateway = next_gateway(request);
  const Duration pause = ++request.attempts % gateways_.size() == 0 ? kRoundPause : 0s;
  request.waited += pause;
  request.timer = env_.after(pause, [this, &request] {
    // Those that have not answered by now are not waited for, unless they keep more.
    if (!request.late.empty() && request.waited >= kAnswerWait &&
        request.attempts >= gateways_.size()) {
      const auto& keepers = request.best.keepers();
      const auto unheard = std::ranges::find_if(keepers, [&](std::size_t rank) {
        return rank < gateways_.size() && !request.answered.contains(rank);
      });
      if (unheard == keepers.end() || !waits_for_keepers_) {
        return take(request, std::move(request.best));
      }
      const auto reason = request.reasons.find(*unheard);
      last_failure_ = fmt::format(
          "the one at {} keeps an older part of it, and {}",
          to_string(gateways_[*unheard].address()),
          reason == request.reasons.end() ? "does not answer" : "says: " + reason->second);
    }
    if (request.waited < patience_) return ask(request);
    if (request.is_overtaken && request.on_overtaken) {
      request.done = request.on_overtaken;
      return finish(request,
                    Error("{} quotes that were being read",
                          request.is_damaged ? "damage has hit" : "retention has dropped"));
    }
    // Why one gateway refuses the caller says more than why another cannot answer.
    for (const auto& [rank, reason] : request.reasons) {
      if (!reason.starts_with(kRefusedPrefix)) continue;
      last_failure_ = fmt::format("{}: {}", to_string(gateways_[rank].address()), reason);
    }
    finish(request, Error("cannot read the log from any gateway ({})", last_failure_));
  });
}

void Archive::receive(std::size_t gateway, wire::Page& page) {
  note_leader(page);
  const auto found = requests_.find(page.id());
  const std::shared_ptr<Request> request =
      found == requests_.end() ? nullptr : found->second.lock();
  if (!request || request->over) return;
  if (page.is_lost()) return finish(*request, Error("{}", page.error()));
  if (page.starts_late_at() != 0) request->answered.insert(gateway);
  if (const auto resume = std::max(page.starts_late_at(), page.damage_ends()); resume != 0) {
    request->resumes[gateway] = resume;
    request->was_lacking = true;
  }
  request->needs_leader |= page.needs_leader();
  if (!page.error().empty()) {
    last_failure_ = request->reasons[gateway] = page.error();
    if (page.starts_late_at() != 0) request->is_overtaken = true;
    if (page.damage_ends() != 0) request->is_damaged = true;
    return decide(*request);
  }
  if (page.starts_late_at() == 0) return take(*request, std::move(page));
  // Of two that start alike, the one that names fewer keepers has heard of more.
  const auto order = [](const wire::Page& p) {
    return std::tuple(p.starts_late_at(), p.keepers_size(), p.start_is_lost());
  };
  if (request->late.empty() || order(page) < order(request->best)) {
    request->best = std::move(page);
  }
  request->late.insert(gateway);
  decide(*request);
}

/// Damage is passed over only once every gateway has said that it cannot do better.
void Archive::decide(Request& request) {
  const auto has_all = [this](const auto& ranks) {
    return gateways_.are_all([&](std::size_t rank) { return ranks.contains(rank); });
  };
  if (has_all(request.late)) return take(request, std::move(request.best));
  const bool tells_of_loss = request.query.all_symbols() || !request.query.keys().empty();
  if (!request.is_damaged || !tells_of_loss || !has_all(request.resumes)) return move_on(request);
  const std::int64_t resume = std::ranges::min(std::views::values(request.resumes));
  // Asked for the oldest records, a gateway may have older ones than those that are damaged.
  if (request.query.from() == 0 && !request.late.empty() &&
      request.best.starts_late_at() == resume) {
    return take(request, std::move(request.best));
  }
  if (resume <= request.query.from()) return move_on(request);
  requests_.erase(request.query.id());
  request.query.set_from(resume);
  request.query.set_after_loss(true);
  request.has_skipped = true;
  ask_for_page(request);
}

void Archive::take(Request& request, wire::Page page) {
  const auto keep_alive = request.shared_from_this();
  requests_.erase(page.id());
  const bool has_gap = request.cut_at_gap(page);
  const bool has_item = !page.steps().empty() || !page.results().empty();
  const bool is_last =
      !has_gap && (page.next() <= request.query.from() || (request.query.only_first() && has_item));
  if (!is_last) {
    // The gateway reads the next page while this one is worked through.
    request.query.set_from(page.next());
    request.query.set_after_loss(page.ends_in_loss());
    if (has_gap || !page.steps().empty()) request.query.set_all_symbols(has_gap);
    if (page.place().index() > request.query.seen().index()) {
      *request.query.mutable_seen() = page.place();
    }
    ask_for_page(request);
  }
  try {
    request.unpack(page, request);
  } catch (const Error& error) {
    return finish(request, error);
  }
  if (is_last) finish(request, std::nullopt);
}

void Archive::finish(Request& request, const std::optional<Error>& error) {
  const auto keep_alive = request.shared_from_this();
  request.timer.reset();
  if (!std::exchange(request.over, true) && request.done) request.done(error);
}

}  // namespace comove
