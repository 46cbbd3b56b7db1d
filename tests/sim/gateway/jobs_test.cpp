#include "http/jobs.hpp"

#include "catalog/messages.hpp"
#include "risk/checking/rules.hpp"
#include "sim/gateway/firm.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using http::Jobs;
using http::Status;
using http::Verb;

/// A publisher whose attempts check nothing, so that only Jobs keeps the rules.
struct Desk {
  Desk(Env& env, const Cluster& cluster, const std::string& name)
      : registry(env, cluster, name),
        catalog(env, cluster, name, {"book/", "rule/", "destination/", "fence/"}, {}),
        outlook(env, board()),
        jobs(env, catalog, outlook, registry) {
    registry.follow();
  }

  static std::shared_ptr<publisher::BulletinBoard> board() {
    publisher::Bulletin bulletin;
    bulletin.has_quorum = true;
    return std::make_shared<publisher::BulletinBoard>(bulletin);
  }

  struct Order {
    std::string token;
    KeyKind kind = KeyKind::kBook;
    std::string name = "a";
    Verb verb = Verb::put;
    std::optional<std::uint64_t> seen;
    std::function<bool()> is_waiting = [] { return true; };
  };

  std::shared_ptr<std::optional<Status>> send(const Order& order) {
    http::Request request{order.verb, "/", 11};
    if (order.seen) request.set("Seen-Revision", std::to_string(*order.seen));
    const http::Call call{request, registry.identify(order.token).caller, order.kind, order.name};
    const auto status = std::make_shared<std::optional<Status>>();
    const auto respond = [status](const http::Response& it) { *status = it.result(); };
    jobs.change({call.who, respond, order.is_waiting}, call, [this, call]() -> Jobs::Step {
      if (is_reading) return Jobs::Wait{};
      Jobs::Commit commit = Jobs::as_it_is(http::no_content());
      if (call.is_delete == (catalog.copy().find(call.key) == nullptr)) return commit;
      wire::Book book;
      book.set_owner(call.who.name);
      risk::add_write(commit.change, call.key, call.is_delete ? nullptr : &book);
      commit.what = "wrote " + call.key;
      return commit;
    });
    return status;
  }

  bool is_reading = false;
  users::Registry registry;
  CatalogClient catalog;
  publisher::Outlook outlook;
  Jobs jobs;
};

struct Office : Firm {
  explicit Office(std::uint64_t seed) : Firm(seed) { world.run_for(1s); }

  Desk& open(const std::string& host) {
    return start<Desk>(host, world.machine(host), cluster, host);
  }

  std::optional<Status> ask(Desk& desk, const Desk::Order& order) {
    const auto status = desk.send(order);
    world.run_until([&] { return status->has_value(); }, 20s);
    return *status;
  }

  const users::Rights rights{users::Right::kRead, users::Right::kCreate, users::Right::kOperate};
  std::string ann = create("ann", rights);
  std::string bob = create("bob", rights);
  Desk& first = open("first");
  Desk& second = open("second");
};

/// Requests are given up at a slow publisher, though it never learns so, and others follow them at
/// a quick one. Returns how often a confirmed state was undone.
int count_undoings(std::uint64_t seed, bool says_what_it_has_seen) {
  Office office(seed);
  Random random(seed);
  int undone = 0;
  for (int round = 0; round < 24; ++round) {
    const auto verb = [&] { return random.below(2) == 0 ? Verb::put : Verb::delete_; };
    const KeyKind kind =
        std::array{KeyKind::kBook, KeyKind::kRule, KeyKind::kDestination}.at(random.below(3));
    Desk::Order given_up{office.ann, kind, "a", verb()};
    if (says_what_it_has_seen) given_up.seen = office.second.catalog.copy().revision();
    office.first.is_reading = true;
    office.first.send(given_up);
    Verb last{};
    for (auto left = 1 + random.below(2); left > 0; --left) {
      last = verb();
      EXPECT_EQ(office.ask(office.second, {office.ann, kind, "a", last}), Status::no_content);
    }
    office.first.is_reading = false;
    office.world.run_for(1s);
    const bool is_there = !office.second.catalog.copy().starting_with(prefix_of(kind)).empty();
    undone += is_there == (last == Verb::put) ? 0 : 1;
  }
  return undone;
}

class GivenUp : public testing::TestWithParam<std::uint64_t> {};

TEST_P(GivenUp, ARequestUndoesNoLaterOne) { EXPECT_EQ(count_undoings(GetParam(), true), 0); }

INSTANTIATE_TEST_SUITE_P(Seed, GivenUp, sim::seeds(3));

TEST(JobsSabotage, ARequestWithoutASeenRevisionIsCaught) { EXPECT_GT(count_undoings(1, false), 0); }

TEST(Jobs, AChangeThatTheLogKeptWaitingUndoesNoLaterOneThoughItsCallerSeemsToWait) {
  Office office(1);
  ASSERT_EQ(office.ask(office.first, {office.ann}), Status::no_content);
  office.world.network().inspector = [](const std::string& from, auto&, wire::Message& message) {
    return from != "first" || !message.has_catalog() ||
           !wire::catalog_message(message).has_change();
  };
  const auto overtaken = office.first.send({office.ann, KeyKind::kBook, "b"});
  const auto alone = office.first.send({office.ann, KeyKind::kBook, "c"});
  office.world.run_for(Jobs::kLongStall);
  ASSERT_EQ(office.ask(office.second, {office.ann, KeyKind::kBook, "b", Verb::delete_}),
            Status::no_content);
  office.world.network().inspector = nullptr;
  office.world.run_for(4s);
  EXPECT_EQ(*overtaken, Status::service_unavailable);
  EXPECT_EQ(office.second.catalog.copy().find("book/b@token:ann"), nullptr);
  EXPECT_EQ(*alone, Status::no_content);
}

TEST(Jobs, AChangeThatKeepsMeetingConflictsIsSentEverMoreRarely) {
  Office office(1);
  Desk& desk = office.first;
  const users::Caller who = desk.registry.identify(office.ann).caller;
  const std::uint64_t before = desk.catalog.copy().revision();
  std::optional<Status> status;
  desk.jobs.change(
      {who, [&](const http::Response& it) { status = it.result(); }, [] { return true; }},
      {http::Request{Verb::put, "/", 11}, who, KeyKind::kBook, "a"}, [] {
        Jobs::Commit commit = Jobs::as_it_is(http::no_content());
        commit.change.add_conditions()->set_revision(1);
        return commit;
      });
  office.world.run_for(Jobs::kPatience + 1s);
  EXPECT_EQ(status, Status::service_unavailable);
  EXPECT_LT(desk.catalog.copy().revision() - before, 60);
}

TEST(Jobs, PooledChangesThatAlwaysClashStarveNoOther) {
  Office office(1);
  Desk& desk = office.first;
  std::optional<Status> bobs;
  const auto send = [&](const std::string& token, bool clashes) {
    const users::Caller who = desk.registry.identify(token).caller;
    const auto respond = [&bobs, clashes](const http::Response& it) {
      if (!clashes) bobs = it.result();
    };
    const auto attempt = [clashes] {
      Jobs::Commit commit = Jobs::as_it_is(http::no_content());
      if (clashes) commit.change.add_conditions()->set_revision(1);
      commit.clashes = [clashes](std::uint64_t) { return clashes; };
      commit.hold = [](std::uint64_t) { return wire::CatalogChange{}; };
      return commit;
    };
    desk.jobs.pool({who, respond, [] { return true; }},
                   {http::Request{Verb::patch, "/", 11}, who, KeyKind::kTradeStream, "s"}, attempt,
                   false);
  };
  for (int round = 0; round < 1000; ++round) {
    send(office.ann, true);
    if (round == 100) send(office.bob, false);
    office.world.run_for(200us);
  }
  EXPECT_EQ(bobs, Status::no_content);
}

TEST(Jobs, OnlyAPooledChangeThatHasNotGivenWayWaitsForThePoolsPeriod) {
  Office office(1);
  Desk& desk = office.first;
  const users::Caller who = desk.registry.identify(office.ann).caller;
  std::vector<Duration> drawn_at;
  // It clashes so many times. Returns the body of its answer.
  const auto trade = [&](int clashes, std::optional<std::uint64_t> seen = {}) {
    http::Request request{Verb::patch, "/", 11};
    if (seen) request.set("Seen-Revision", std::to_string(*seen));
    std::optional<std::string> answer;
    const auto attempt = [&] {
      drawn_at.push_back(office.world.elapsed());
      Jobs::Commit commit = Jobs::as_it_is(http::no_content());
      commit.what = "traded in";
      if (clashes-- > 0) commit.change.add_conditions()->set_revision(1);
      commit.undoes = [](std::uint64_t revision) { return revision == 1; };
      commit.clashes = [](std::uint64_t) { return true; };
      commit.hold = [](std::uint64_t) { return wire::CatalogChange{}; };
      return commit;
    };
    desk.jobs.pool(
        {who, [&](const http::Response& it) { answer = it.body(); }, [] { return true; }},
        {request, who, KeyKind::kTradeStream, "s"}, attempt, false);
    EXPECT_TRUE(office.world.run_until([&] { return answer.has_value(); }, 1s));
    return answer.value_or("");
  };
  const auto last_gap = [&] { return drawn_at.back() - drawn_at.end()[-2]; };
  trade(0);
  trade(0);
  EXPECT_GE(last_gap(), Jobs::kPoolPeriod);
  trade(2);
  EXPECT_LT(last_gap(), Jobs::kPoolPeriod);

  const std::uint64_t revision = desk.catalog.copy().revision();
  EXPECT_THAT(trade(0, 1), testing::HasSubstr(fmt::format("\"revision\":{}", revision)));
  desk.jobs.pool(
      {who, [](const auto&) {}, [] { return true; }},
      {http::Request{Verb::patch, "/", 11}, who, KeyKind::kTradeStream, "other"},
      [] { return Jobs::as_it_is(http::no_content()); }, false);
  office.world.run_for(1ms);
  EXPECT_EQ(trade(0, revision), "");
  EXPECT_LT(last_gap(), Jobs::kPoolPeriod);
}

TEST(Jobs, AChangeWhoseCallerHasHungUpIsNotMade) {
  Office office(1);
  EXPECT_EQ(office.ask(office.first, {.token = office.ann, .is_waiting = [] { return false; }}),
            Status::service_unavailable);
  EXPECT_TRUE(office.first.catalog.copy().starting_with("book/").empty());
}

TEST(Jobs, NothingIsChangedOrSentForATokenThatEndsWhileItsRequestWaits) {
  Office office(1);
  Desk& desk = office.first;
  desk.is_reading = true;
  const auto change = desk.send({office.ann});
  std::optional<Status> read;
  desk.jobs.read({desk.registry.identify(office.ann).caller,
                  [&](const http::Response& it) { read = it.result(); }},
                 [&]() -> Jobs::Step {
                   if (desk.is_reading) return Jobs::Wait{};
                   return http::no_content();
                 });
  office.revoke(office.ann);
  office.world.run_for(100ms);
  desk.is_reading = false;
  office.world.run_for(1s);
  EXPECT_EQ(*change, Status::service_unavailable);
  EXPECT_EQ(read, Status::service_unavailable);
  EXPECT_TRUE(desk.catalog.copy().starting_with("book/").empty());
}

TEST(Jobs, ACallerWhoCameInDoubtIsAskedToTryAgainOnceTheDoubtHasPassed) {
  Office office(1);
  Desk& desk = office.first;
  ASSERT_EQ(office.ask(desk, {office.ann}), Status::no_content);
  users::Caller who = desk.registry.identify(office.ann).caller;
  ASSERT_FALSE(who.is_in_doubt);
  who.is_in_doubt = true;
  std::optional<Status> read;
  desk.jobs.read({who, [&](const http::Response& it) { read = it.result(); }}, [&]() -> Jobs::Step {
    const bool is_shown =
        users::may(who, users::Action::kRead, {users::Thing::Kind::kBook, who.name});
    return is_shown ? http::no_content() : http::no_such("book", "a");
  });
  office.world.run_for(1s);
  EXPECT_EQ(read, Status::service_unavailable);
}

TEST(Jobs, OnlyWhoMayManageAThingChangesItAndEachChangeHasOneLine) {
  Office office(1);
  for (const KeyKind kind : {KeyKind::kBook, KeyKind::kRule}) {
    for (int repeat = 0; repeat < 2; ++repeat) office.ask(office.first, {office.ann, kind});
    const std::string id = "a@token:ann";
    EXPECT_EQ(office.ask(office.first, {office.bob, kind, id}), Status::not_found);
    EXPECT_EQ(office.ask(office.first, {office.bob, kind, id, Verb::delete_}), Status::no_content);
    EXPECT_NE(office.first.catalog.copy().find(prefix_of(kind) + id), nullptr);
  }
  EXPECT_EQ(std::ranges::count(office.trail(), '\n'), 2);
}

TEST(Jobs, ChangesOfDifferentBooksShareNoFence) {
  Office office(1);
  const std::uint64_t seen = office.first.catalog.copy().revision();
  std::vector<std::shared_ptr<std::optional<Status>>> all;
  all.reserve(500);
  for (int book = 0; book < 500; ++book) {
    all.push_back(
        office.first.send({office.ann, KeyKind::kBook, std::to_string(book), Verb::put, seen}));
  }
  office.world.run_for(2s);
  for (const auto& status : all) EXPECT_EQ(*status, Status::no_content);
  EXPECT_EQ(office.first.catalog.copy().revision(), seen + all.size());
}

}  // namespace
}  // namespace comove
