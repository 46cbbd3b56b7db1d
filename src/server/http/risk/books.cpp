// The part of RiskApi that is about books and their exposure.
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "http/risk/risk_api.hpp"
#include "risk/reports.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using risk::RevisionPtr;
using users::Action;

constexpr std::size_t kMostPositionsOfOne = 50'000;
constexpr std::size_t kMostShares = 32;
/// One owner may have half of each.
constexpr std::size_t kMostBooks = 5000;
constexpr std::size_t kMostPositions = 5'000'000;
/// How many of a request's books are being read from the log at once.
constexpr std::size_t kReadAhead = 8;

Response lost(std::string_view id, Version version) {
  if (version == Version::max()) {
    return error_response(
        Status::service_unavailable,
        fmt::format(
            "no gateway has the positions of book {}; try again, or put it anew, or drop it", id));
  }
  return error_response(
      Status::not_found,
      fmt::format("the log no longer has book {} as it was at version {}", id, count(version)),
      "deleted");
}

json::object describe_lost(const users::Caller& who, const risk::BookHead& head) {
  return {{"name", documents::name_of(head.id())},
          {"id", head.id()},
          {"revision", head.entry.revision()},
          {"may_manage", users::may(who, Action::kManage, head.thing())}};
}

/// A change that adds nothing is never refused.
std::optional<Response> refuse_growth(const risk::Books::Heads& heads, const wire::Book& wanted,
                                      const risk::BookHead* former) {
  if (wanted.size() > kMostPositionsOfOne) {
    return limit_response(Status::payload_too_large, "positions",
                          fmt::format("a book has at most {} positions", kMostPositionsOfOne));
  }
  if (former != nullptr && wanted.size() <= former->book.size()) return std::nullopt;
  for (const bool of_owner : {true, false}) {
    std::size_t books = 1;
    std::size_t positions = wanted.size();
    for (const auto& [id, head] : heads) {
      if (head.get() == former || (of_owner && head->book.owner() != wanted.owner())) continue;
      ++books;
      positions += head->book.size();
    }
    const std::size_t parts = of_owner ? 2 : 1;
    const auto refuse = [&](std::string_view what, std::size_t most) {
      return limit_response(
          Status::too_many_requests, fmt::format("{}_{}", of_owner ? "owner" : "all", what),
          fmt::format("{} may have {} {}; delete some books",
                      of_owner ? "one owner" : "the cluster", most / parts, what));
    };
    if (former == nullptr && books > kMostBooks / parts) return refuse("books", kMostBooks);
    if (positions > kMostPositions / parts) return refuse("positions", kMostPositions);
  }
  return std::nullopt;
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
  if (call.is_delete) {
    return change(asker, call, [=, this] { return remove(call, kHeldPrefix + call.key); });
  }
  const bool is_patch = request.method() == Verb::patch;
  risk::BookBody body = risk::parse_book(request.body());
  if (!body.positions && !is_patch) throw Error("positions is missing; a PUT gives the whole book");
  if (body.shares && body.shares->size() > kMostShares) {
    return asker.respond(limit_response(
        Status::payload_too_large, "shares",
        fmt::format("a book has at most {} shares; share it with a team", kMostShares)));
  }
  change(asker, call,
         [=, this, body = std::move(body)] { return change_book(call, body, is_patch); });
}

json::object RiskApi::describe(const users::Caller& who, const risk::BookHead& head,
                               const risk::Positions& positions, const users::Thing& thing) {
  const risk::LiveMarket& market = service_.market();
  json::object fields = risk::describe_book(head, positions, market.newest().get(), market.step());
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
  if (is_coming || service_.market().is_filling()) return Jobs::Wait{};
  if (!revision) return lost(call.id, version);
  json::object fields = describe(call.who, *revision->head, revision->positions, head->thing());
  fields["positions"] = risk::describe_positions(revision->positions);
  return tagged(fields, revision->head->entry.revision());
}

Jobs::Step RiskApi::get_revision(const Call& call) {
  const risk::HeadPtr head = service_.books().find(call.who, call.id);
  if (!head) return no_such("book", call.name);
  return tagged({{"id", call.id}, {"revision", head->entry.revision()}}, head->entry.revision());
}

Jobs::Step RiskApi::change_book(const Call& call, const risk::BookBody& body, bool is_patch) {
  risk::Books& books = service_.books();
  const risk::HeadPtr former = books.find(call.who, call.id);
  if (!former && (is_patch || !call.is_own())) return no_such("book", call.name);
  users::Thing thing =
      former ? former->thing() : users::Thing{users::Thing::Kind::kBook, call.who.name};
  const auto [present, is_coming] = former ? books.at(former) : risk::Books::Found{};
  const bool is_as_expected = call.preconditions.hold(former ? former->entry.revision() : 0);
  // Positions that are to be replaced may never come.
  if ((is_coming && (is_patch || !is_as_expected)) || service_.market().is_filling())
    return Jobs::Wait{};
  if (is_patch && !present) return lost(call.id, Version::max());

  if (body.shares) thing.shares = *body.shares;
  risk::Draft draft =
      risk::draft_revision(call.id, thing, former.get(), is_patch ? present.get() : nullptr,
                           body.positions.value_or(risk::Values{}), books.aliases(),
                           publisher_.newest_whole(service_.market().settings().views(0).name()));
  const RevisionPtr wanted = draft.revision;
  // It may be a repeat, whose first try has itself spoiled the condition.
  const wire::CatalogEntry* held = catalog().held_of(call.key);
  if (present && present->positions == wanted->positions &&
      thing.shares == former->thing().shares && (held == nullptr || !body.shares)) {
    return Jobs::as_it_is(
        tagged(describe(call.who, *former, present->positions, thing), former->entry.revision()));
  }
  if (!is_as_expected) return changed("book", call.name);
  if (auto refusal = refuse_growth(books.heads(), wanted->head->book, former.get()))
    return *refusal;

  // Shares that a restore holds outlast a change of positions, and end when shares are stated.
  if (held != nullptr) (*draft.change.add_writes() = *held).set_removed(body.shares.has_value());
  books.expect(*wanted);
  const auto answer = [=, this, who = call.who](wire::CatalogEntry entry) {
    entry.MergeFrom(wanted->head->entry);
    return tagged(describe(who, risk::BookHead(entry), wanted->positions, thing), entry.revision(),
                  former ? Status::ok : Status::created);
  };
  std::string what = fmt::format("{} book {}", former ? "changed" : "created", call.id);
  if (body.shares) what += fmt::format(", shared with [{}]", fmt::join(thing.shares, ", "));
  return Jobs::Commit{std::move(draft.change), std::move(what), answer};
}

void RiskApi::gather(const Asker& asker, Version version,
                     const std::function<bool(const risk::BookHead&)>& filter,
                     const std::function<Step(std::vector<RevisionPtr>, json::array)>& then) {
  read(asker,
       [=, this, who = asker.who, heads = std::vector<risk::HeadPtr>{},
        found = std::vector<RevisionPtr>{}]() mutable -> Step {
         risk::Books& books = service_.books();
         if (heads.empty()) {
           for (const auto& [id, head] : books.heads()) {
             if (users::may(who, Action::kRead, head->thing()) && head->existed_at(version) &&
                 filter(*head)) {
               heads.push_back(head);
             }
           }
           found.resize(heads.size());
         }
         if (heads.empty()) return then({}, {});
         json::array unread;
         std::size_t coming = 0;
         for (std::size_t at = 0; at < heads.size() && coming < kReadAhead; ++at) {
           // It may have been unshared while others were being read.
           if (!books.find(who, heads[at]->id())) {
             found[at] = nullptr;
             continue;
           }
           if (found[at]) continue;
           const auto [revision, is_coming] = books.shown_to(who, heads[at], version);
           if (!revision && !is_coming) unread.push_back(describe_lost(who, *heads[at]));
           found[at] = revision;
           coming += is_coming ? 1 : 0;
         }
         if (coming > 0 || service_.market().is_filling()) return Jobs::Wait{};
         std::erase(found, nullptr);
         return then(std::move(found), std::move(unread));
       });
}

void RiskApi::list_books(const Target& target, const Asker& asker) {
  const users::Caller& who = asker.who;
  const bool only_own = target.choice("mine", "false", "true");
  gather(
      asker, Version::max(),
      [=](const risk::BookHead& head) { return !only_own || head.book.owner() == who.name; },
      [=, this](const std::vector<RevisionPtr>& books, json::array unread) {
        json::object fields;
        fields["books"] = screen::array_of(books, [&](const RevisionPtr& book) {
          return describe(who, *book->head, book->positions, book->head->thing());
        });
        fields["lost"] = std::move(unread);
        return json_response(screen::compact(fields));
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
    const auto make = [=, books = std::move(books)](const history::Scene& scene) {
      // A result of release 0.5.0 or earlier does not state all of these.
      wire::Result result = scene.result();
      result.set_window(scene.window().length());
      result.set_horizon(scene.window().view().horizon());
      result.set_market_neutral(scene.window().view().market_neutral());
      const auto returns = std::make_shared<const risk::ReturnHistory>(scene.tape());
      json::object fields = risk::describe_exposure(result, history::rank_of(result, group),
                                                    returns, books, ranking, limit);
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
