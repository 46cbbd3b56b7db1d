// The part of RiskApi that is about books and their exposure.
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "http/risk/book_limits.hpp"
#include "http/risk/risk_api.hpp"
#include "risk/books/holds.hpp"
#include "risk/gains/reports.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using risk::RevisionPtr;
using users::Action;

constexpr std::size_t kMostShares = 32;
/// A request that has worked through so many positions lets other work in. A book that is coming
/// counts as a few.
constexpr std::size_t kPositionsInASlice = 40'000;
constexpr std::size_t kPositionsBesideRules = 2000;
constexpr std::size_t kComingWeight = 10;

/// For a leader of release 0.8.0, which lets late trades through. It voids the batches that have
/// been on their way for a second. To void them all would starve trades while books are loaded.
void fence_late_batches(const Catalog& catalog, UnixNanos now, wire::CatalogChange& change) {
  const wire::CatalogEntry* fence = catalog.find(risk::kBookAccessKey);
  if (fence == nullptr || std::chrono::abs(now - to_time(fence->written_ns())) >= 1s) {
    change.add_writes()->set_key(risk::kBookAccessKey);
  }
}

json::object describe_lost(const users::Caller& who, const risk::BookHead& head) {
  return {{"name", documents::name_of(head.id())},
          {"id", head.id()},
          {"revision", head.revision},
          {"may_manage", users::may(who, Action::kManage, head.thing())}};
}

}  // namespace

void RiskApi::handle_book(const Request& request, const Target& target, const Call& call,
                          const Asker& asker) {
  const auto given = target.number("version", 0, screen::kMaxVersion);
  if (target.choice("brief", "false", "true")) {
    if (given || !only_reads(request)) throw Error("brief goes with a GET, and with no version");
    return read(asker, [=, this] { return get_revision(call); });
  }
  if (only_reads(request)) {
    const Version version = given ? to_version(*given) : Version::max();
    return read(asker, [=, this] { return get_book(call, version); });
  }
  if (given) throw Error("a change applies from the next version; leave out version");
  const auto change_in_turn = [&](Jobs::Attempt attempt) {
    change(asker, call,
           [this, id = call.id, came_in = catalog().revision(), attempt = std::move(attempt)] {
             return risk::is_claimed(id, came_in, catalog(), registry_.now()) ? Jobs::Wait{}
                                                                              : attempt();
           });
  };
  if (call.is_delete) return change_in_turn([=, this] { return drop_book(call); });
  const bool is_patch = request.method() == Verb::patch;
  risk::BookBody body = risk::parse_book(request.body());
  if (!body.positions && !is_patch) throw Error("positions is missing; a PUT gives the whole book");
  if (body.shares && body.shares->size() > kMostShares) {
    return asker.respond(limit_response(
        Status::payload_too_large, "shares",
        fmt::format("a book has at most {} shares; share it with a team", kMostShares)));
  }
  change_in_turn([=, this, body = std::move(body)] { return change_book(call, body, is_patch); });
}

json::object RiskApi::describe(const users::Caller& who, const risk::BookHead& head,
                               const risk::Positions& positions, const users::Thing& thing) {
  json::object fields =
      risk::describe_book(head, positions, instruments(), service_.market().step());
  fields["shares"] = screen::array_of(thing.shares);
  fields["may_manage"] = users::may(who, Action::kManage, thing);
  return fields;
}

Jobs::Step RiskApi::get_book(const Call& call, Version version) {
  const risk::HeadPtr head = service_.books().find(call.who, call.id);
  if (!head) return no_such("book", call.name);
  if (!head->existed_at(version)) {
    return error_response(
        Status::not_found,
        fmt::format("book {} was made after version {}", call.name, count(version)),
        "no such book");
  }
  const auto [revision, is_coming] = service_.books().shown_to(call.who, head, version);
  if (is_coming || awaits_instruments()) return Jobs::Wait{};
  if (!revision) return lost(call.id, version);
  json::object fields = describe(call.who, *revision->head, revision->positions, head->thing());
  fields["positions"] = risk::describe_positions(revision->positions);
  return tagged(fields, revision->head->revision);
}

Jobs::Step RiskApi::get_revision(const Call& call) {
  const risk::HeadPtr head = service_.books().find(call.who, call.id);
  if (!head) return no_such("book", call.name);
  const std::uint64_t revision = service_.books().revision_of(*head);
  return tagged({{"id", call.id}, {"revision", revision}}, revision);
}

Jobs::Step RiskApi::change_book(const Call& call, const risk::BookBody& body, bool is_patch) {
  risk::Books& books = service_.books();
  const risk::HeadPtr former = books.find(call.who, call.id);
  if (!former && (is_patch || !call.is_own())) return no_such("book", call.name);
  users::Thing thing =
      former ? former->thing() : users::Thing{users::Thing::Kind::kBook, call.who.name};
  const auto [present, is_coming] = former ? books.at(former) : risk::Books::Found{};
  const bool is_as_expected = call.preconditions.hold(former ? books.revision_of(*former) : 0);
  // Positions that are to be replaced may never come.
  if ((is_coming && (is_patch || !is_as_expected)) || awaits_instruments()) return Jobs::Wait{};
  if (is_patch && !present) return lost(call.id, Version::max());
  // The change carries the trades since the last, so before format 8 many must be folded first.
  if (format() < wire::kFormat8 && books.traded_bytes(call.id) > 2 * risk::Books::kBusyBytes) {
    return Jobs::Wait{};
  }

  static const risk::Values kNone;
  const risk::Values& given = body.positions ? *body.positions : kNone;
  const risk::Values* set = is_patch ? &given : nullptr;
  if (body.shares) thing.shares = *body.shares;
  risk::Draft draft = risk::draft_revision(
      call.id, thing, former.get(), is_patch ? present.get() : nullptr, given, books.aliases(),
      publisher_.newest_whole(service_.market().settings().views(0).name()),
      books.trades_in(call.id), format());
  const RevisionPtr wanted = draft.revision;
  // It may be a repeat, whose first try has itself spoiled the condition.
  const wire::CatalogEntry* held = catalog().held_of(call.key);
  if (present && present->positions == wanted->positions &&
      thing.shares == former->thing().shares && (held == nullptr || !body.shares)) {
    Jobs::Commit same = Jobs::as_it_is(tagged(
        describe(call.who, *present->head, present->positions, thing), present->head->revision));
    // It is so only until the next trade.
    same.change.mutable_conditions()->Swap(draft.change.mutable_conditions());
    // Trades that are on their way must not undo it.
    if (!is_patch || !given.empty())
      same.change.add_writes()->set_key(risk::kRestatedPrefix + call.id);
    order_among_trades(call, set, false, same);
    return same;
  }
  if (!is_as_expected) return changed("book", call.name);
  if (auto refusal = refuse_growth(books, thing.owner, former.get(), wanted->positions.size(),
                                   wanted->bytes(), present.get())) {
    return *refusal;
  }
  if (auto refusal = refuse_shares(books, former.get(), *wanted->head)) return *refusal;

  // Shares that a restore holds outlast a change of positions, and end when shares are stated.
  if (held != nullptr) (*draft.change.add_writes() = *held).set_removed(body.shares.has_value());
  books.expect(wanted);
  const auto answer = [=, this, who = call.who](wire::CatalogEntry entry) {
    entry.MergeFrom(wanted->head->entry);
    return tagged(describe(who, risk::BookHead(entry), wanted->positions, thing), entry.revision(),
                  former ? Status::ok : Status::created);
  };
  std::string what = fmt::format("{} book {}", former ? "changed" : "created", call.id);
  if (body.shares) what += fmt::format(", shared with [{}]", fmt::join(thing.shares, ", "));
  Jobs::Commit commit{std::move(draft.change), std::move(what), answer};
  if (former) order_among_trades(call, set, thing.shares != former->thing().shares, commit);
  return commit;
}

Jobs::Step RiskApi::drop_book(const Call& call) {
  risk::Books& books = service_.books();
  const risk::HeadPtr head = books.head_of(call.id);
  Step step = remove(call, kHeldPrefix + call.key, head ? books.revision_of(*head) : 0);
  auto* commit = std::get_if<Jobs::Commit>(&step);
  if (!head || commit == nullptr) return step;
  risk::require_untraded(*head, books.trades_in(call.id), commit->change);
  risk::add_write(commit->change, risk::kRestatedPrefix + call.id, nullptr);
  order_among_trades(call, nullptr, true, *commit);
  return step;
}

void RiskApi::order_among_trades(const Call& call, const risk::Values* set, bool changes_access,
                                 Jobs::Commit& commit) {
  risk::Books& books = service_.books();
  if (format() < wire::kFormat8) {
    if (changes_access) {
      commit.change.add_writes()->set_key(risk::kBookAccessKey);
    } else {
      fence_late_batches(catalog(), registry_.now(), commit.change);
    }
  }
  risk::Holds(catalog(), registry_.now(), call.key).release(call.id, commit.change);
  std::optional<risk::Traded> own;
  if (set != nullptr) own.emplace().add(risk::pack(risk::by_symbol(*set, books.aliases())));
  // Trades that the book's entry has taken in are left to that entry's revision.
  commit.undoes = [&books, id = call.id, own = std::move(own)](std::uint64_t revision) {
    return std::ranges::any_of(books.trades_after(id, revision), [&](const risk::Trade& trade) {
      return !own || own->has_any_of(*trade.positions);
    });
  };
  commit.clashes = [this, id = call.id](std::uint64_t revision) {
    return is_traded_after(id, revision);
  };
  commit.hold = [this, &books, call](std::uint64_t /*revision*/) {
    wire::CatalogChange change;
    if (call.preconditions.hold(books.revision_of(*books.head_of(call.id)))) {
      risk::Holds(catalog(), registry_.now(), call.key).take(call.id, change);
    }
    return change;
  };
}

bool RiskApi::is_traded_after(const std::string& id, std::uint64_t revision) {
  const risk::HeadPtr head = service_.books().head_of(id);
  return head && (!service_.books().trades_after(id, revision).empty() ||
                  (head->book.through() != 0 && head->revision > revision));
}

void RiskApi::gather(const Asker& asker, Version version,
                     const std::function<bool(const risk::BookHead&)>& filter,
                     const std::function<Step(std::vector<RevisionPtr>, json::array)>& then,
                     const std::function<void(const RevisionPtr&)>& each) {
  struct Gathering {
    std::vector<risk::HeadPtr> heads;
    std::vector<RevisionPtr> found;
    /// The places of those that this pass has yet to look at. The last goes first.
    std::vector<std::size_t> open;
    /// All are asked for before any is waited for, since a change in the log holds many.
    std::vector<std::size_t> coming;
  };
  const auto state = std::make_shared<Gathering>();
  read(asker, [=, this, who = asker.who]() -> Step {
    auto& [heads, found, open, coming] = *state;
    risk::Books& books = service_.books();
    if (heads.empty()) {
      heads = books.readable(who);
      std::erase_if(heads,
                    [&](const auto& it) { return !it->existed_at(version) || !filter(*it); });
      found.resize(heads.size());
      for (std::size_t at = heads.size(); at > 0; --at) open.push_back(at - 1);
      // The log is read fastest in its own order.
      std::ranges::sort(open, std::greater{},
                        [&all = heads](std::size_t at) { return all[at]->entry.attached_in(); });
    }
    if (heads.empty()) return then({}, {});
    if (awaits_instruments()) return Jobs::Wait{};
    std::size_t work = 0;
    const std::size_t slice = service_.is_checking() ? kPositionsBesideRules : kPositionsInASlice;
    for (; !open.empty() && work < slice; open.pop_back()) {
      const auto [revision, is_coming] = books.shown_to(who, heads[open.back()], version);
      if (is_coming) coming.push_back(open.back());
      found[open.back()] = revision;
      if (revision && each) each(revision);
      work += revision ? revision->positions.size() : kComingWeight;
    }
    if (!open.empty()) return Jobs::Wait{.is_pause = true};
    open.assign(coming.rbegin(), coming.rend());
    coming.clear();
    if (!open.empty()) return Jobs::Wait{};
    json::array unread;
    for (std::size_t at = 0; at < heads.size(); ++at) {
      // It may have been unshared while others were being read.
      const risk::HeadPtr now = books.find(who, heads[at]->id());
      if (!now || !now->is_same_book(*heads[at])) {
        found[at] = nullptr;
      } else if (!found[at]) {
        unread.push_back(describe_lost(who, *now));
      }
    }
    std::erase(found, nullptr);
    return then(std::move(found), std::move(unread));
  });
}

void RiskApi::list_books(const Target& target, const Asker& asker) {
  const users::Caller& who = asker.who;
  const bool only_own = target.choice("mine", "false", "true");
  const auto texts = std::make_shared<absl::flat_hash_map<const risk::Revision*, std::string>>();
  gather(
      asker, Version::max(),
      [=](const risk::BookHead& head) { return !only_own || head.book.owner() == who.name; },
      [=](const std::vector<RevisionPtr>& books, json::array unread) {
        std::vector<std::string_view> own;
        own.reserve(books.size());
        for (const RevisionPtr& book : books) own.emplace_back(texts->at(book.get()));
        return json_response(fmt::format(R"({{"books":[{}],"lost":{}}})", fmt::join(own, ","),
                                         screen::compact(std::move(unread))));
      },
      [=, this](const RevisionPtr& book) {
        (*texts)[book.get()] =
            screen::compact(describe(who, *book->head, book->positions, book->head->thing()));
      });
}

void RiskApi::exposure(const Target& target, const history::Subject& subject, Version version,
                       std::uint64_t group, const Asker& asker, const history::Reply& reply) {
  const risk::Ranking ranking = risk::parse_ranking(target.text("by"));
  const std::size_t limit = target.number("limit", 0, kMostBooks).value_or(kMostBooks);
  const auto ask = [=, this](std::vector<RevisionPtr> books, const json::array& unread) {
    history::Reply guarded = reply;
    guarded.send = [=, this, who = asker.who](history::Answer answer) {
      const auto is_readable = [&](const RevisionPtr& book) {
        return service_.books().find(who, book->head->id()) != nullptr;
      };
      if (!still_holds(registry_, who) || !std::ranges::all_of(books, is_readable)) {
        answer = {history::Answer::Status::kUnavailable,
                  "the books that you may read have changed meanwhile; try again"};
      }
      reply(std::move(answer));
    };
    const auto make = [=, listed = instruments().listed,
                       books = std::move(books)](const history::Scene& scene) {
      // A result of release 0.5.0 or earlier does not state all of these.
      wire::Result result = scene.result();
      result.set_window(scene.window().length());
      result.set_horizon(scene.window().view().horizon());
      result.set_market_neutral(scene.window().view().market_neutral());
      const auto returns = std::make_shared<const risk::ReturnHistory>(scene.tape());
      json::object fields = risk::describe_exposure(result, history::rank_of(result, group),
                                                    {returns, listed}, books, ranking, limit);
      fields["lost"] = unread;
      return history::Answer{.text = screen::compact(fields)};
    };
    history_.study(subject, version, group, make, guarded);
    return Jobs::HandedOn{};
  };
  gather(
      asker, target.choice("positions", "then", "now") ? Version::max() : version,
      [](const risk::BookHead&) { return true; }, ask);
}

}  // namespace comove::http
