#include <list>
#include <set>

#include "catalog/messages.hpp"
#include "sim/gateway/firm.hpp"
#include "sim/world/seeds.hpp"
#include "users/entries.hpp"
#include "users/trail_reader.hpp"

namespace comove {
namespace {

using users::Right;
using Words = std::set<std::string>;

/// An empty message in field `number` of a message of type `Outer`, if that is one of its kinds.
template <typename Outer>
std::optional<Outer> with_kind(int number) {
  std::string bytes;
  for (auto tag = static_cast<unsigned>(number * 8 + 2); tag != 0; tag >>= 7U) {
    bytes += static_cast<char>((tag & 0x7fU) | (tag > 0x7f ? 0x80U : 0U));
  }
  Outer outer;
  const bool is_kind = outer.ParseFromString(bytes + '\0') && outer.kind_case() == number;
  return is_kind ? std::optional(outer) : std::nullopt;
}

/// Every kind that the schemas have, so that a new one is tried without being listed here.
std::map<std::string, wire::Message> every_message() {
  std::map<std::string, wire::Message> all;
  for (int number = 1; number < 300; ++number) {
    const bool is_links_own = number == wire::Message::kRefusal ||
                              number == wire::Message::kKeepalive ||
                              number == wire::Message::kClockProbe;
    if (const auto kind = with_kind<wire::Message>(number); kind && !is_links_own) {
      all[fmt::format("message {}", number)] = *kind;
    }
    if (const auto kind = with_kind<wire::FeedMessage>(number)) {
      *all[fmt::format("feed {}", number)].mutable_feed() = *kind;
    }
    if (const auto kind = with_kind<wire::ArchiveMessage>(number)) {
      *all[fmt::format("archive {}", number)].mutable_archive() = *kind;
    }
    if (!wire::Query::Kind_IsValid(number)) continue;
    const std::string name = wire::Query::Kind_Name(static_cast<wire::Query::Kind>(number));
    wire::Query& query = *all[name].mutable_archive()->mutable_query();
    query.set_kind(static_cast<wire::Query::Kind>(number));
    (all["private " + name] = all[name]).mutable_archive()->mutable_query()->set_with_private(true);
  }
  all["own line"].mutable_feed()->mutable_open()->set_line("own");
  return all;
}

Words operator+(Words words, const Words& more) {
  words.insert(more.begin(), more.end());
  return words;
}

TEST(Users, EachKindOfCredentialMayMakeTheseCallsAndNoOthers) {
  Firm firm(1);
  const auto allowed = [&](const std::string& token) {
    Words words;
    std::optional<wire::Hello::Purpose> widest;
    for (int number = 0; number <= wire::Hello::Purpose_MAX; ++number) {
      const auto purpose = static_cast<wire::Hello::Purpose>(number);
      if (!wire::Hello::Purpose_IsValid(number) || !firm.admits(token, purpose)) continue;
      words.insert(wire::Hello::Purpose_Name(purpose));
      if (purpose != wire::Hello::STATUS && purpose != wire::Hello::CLOCK) widest = purpose;
    }
    for (const auto& [name, message] : every_message()) {
      if (widest && firm.admits(token, *widest, message)) words.insert(name);
    }
    return words;
  };
  const Words any{"STATUS", "CLOCK"};
  const Words reading =
      any + Words{"READ", "archive 1", "SUMMARY", "STEPS", "RESULTS", "NEWEST_RESULT"};
  const Words exporting = reading + Words{"RECORDS", "POSITION"};
  const Words own_line = any + Words{"FEED", "own line", "feed 2", "feed 6", "feed 11"};
  const Words all_lines = own_line + Words{"feed 1", "feed 50"};
  EXPECT_EQ(allowed("v"), exporting);
  EXPECT_EQ(allowed("f"), all_lines);
  EXPECT_EQ(allowed(firm.create("a", {Right::kRead, Right::kCreate})), reading);
  EXPECT_EQ(allowed(firm.create("b", {Right::kRead, Right::kExport})), exporting);
  EXPECT_EQ(allowed(firm.create("c", {Right::kFeed})), all_lines);
  EXPECT_EQ(allowed(firm.create("d", {Right::kFeed}, {"own"})), own_line);
  EXPECT_EQ(allowed(firm.create("e", {Right::kRead, Right::kOperate})),
            (reading + Words{"PROPOSE", "archive 7", "CATALOG_CHANGES"}));
  EXPECT_EQ(allowed(firm.create("i", {Right::kOperate})),
            (any + Words{"READ", "PROPOSE", "archive 7", "CATALOG_CHANGES"}));
  EXPECT_EQ(allowed(firm.create("g", {Right::kReadAllBooks})), any);
  const users::Caller ann{.name = "user:ann", .rights = {Right::kRead}, .session = "1"};
  EXPECT_EQ(allowed(users::Keyring(firm.cluster).ticket(ann)), reading);
  const std::string revoked = firm.create("h", {Right::kRead});
  firm.revoke(revoked);
  for (const std::string& token : {revoked, std::string("wrong"), std::string()}) {
    EXPECT_EQ(allowed(token), Words{});
  }
}

TEST(Users, ATokenThatTakesAllTheLinksItCanShutsNobodyOut) {
  Firm firm(1);
  wire::Hello hello = firm.cluster.hello("greedy", wire::Hello::CLOCK);
  hello.set_token(firm.create("greedy", {Right::kRead}));
  const std::string modest = firm.create("modest", {Right::kRead});
  const std::vector<Address> leader{{firm.leader(), 1}};
  std::list<Dialer> crowd;
  while (crowd.size() < 4200) {
    crowd.emplace_back(firm.world.machine("reader"), leader, hello, Dialer::Handlers{});
    if (crowd.size() % 64 == 0) firm.world.run_for(5ms);
  }
  EXPECT_FALSE(firm.admits(hello.token(), wire::Hello::CLOCK));
  EXPECT_TRUE(firm.admits(modest, wire::Hello::CLOCK));
  EXPECT_TRUE(firm.admits("v", wire::Hello::READ));
}

TEST(Users, TheViewTokenReadsALogWithoutTheCatalog) {
  Firm firm(1);
  firm.create("a", {Right::kRead});
  const auto private_records = [&] {
    const auto summary = firm.query<wire::Summary>(
        [](Archive& archive, auto each, auto done) { return archive.summary(each, done); });
    const auto records = firm.query<wire::Record>([&](Archive& archive, auto each, auto done) {
      return archive.records(summary.value()[0], each, done);
    });
    EXPECT_FALSE(records.value().empty());
    return std::ranges::count_if(*records, &wire::Record::has_catalog);
  };
  EXPECT_GT(private_records(), 0);
  firm.cluster.credentials.node_token.clear();
  firm.read_from("viewer");
  EXPECT_EQ(private_records(), 0);
}

TEST(Users, StrangersGetTwoLinesOfTheTrailAMinute) {
  Firm firm(1);
  for (int i = 0; i < 50; ++i) firm.admits("wrong", wire::Hello::READ);
  firm.world.run_for(1min);
  const std::string trail = firm.trail();
  EXPECT_EQ(std::ranges::count(trail, '\n'), 2) << trail;
  EXPECT_THAT(trail, testing::HasSubstr(R"("count":)"));
}

TEST(Users, AGatewayThatHasYetToHearOfANewTokenDoesNotRefuseIt) {
  Firm firm(1);
  ASSERT_TRUE(firm.admits(firm.create("old", {Right::kRead}), wire::Hello::READ));
  const Duration heard_at = firm.world.elapsed() + 150ms;
  firm.world.network().inspector = [&, leader = firm.leader()](auto&, auto& to, auto& message) {
    return to != leader || !message.has_catalog() || firm.world.elapsed() > heard_at ||
           wire::catalog_message(message).has_change();
  };
  EXPECT_TRUE(firm.admits(firm.create("new", {Right::kRead}), wire::Hello::READ));
}

TEST(Users, ASessionExpiresByTheClustersClock) {
  for (const Duration error : {-24h, 24h}) {
    Firm firm(1);
    firm.world.machine("p").conditions.clock_error = error;
    auto& registry = firm.start<users::Registry>("p", firm.world.machine("p"), firm.cluster, "p");
    registry.follow();
    const std::string ticket = registry.keys().ticket(
        {.name = "user:ann", .session = "1", .until = firm.world.true_time() + 2s});
    firm.world.run_for(1s);
    EXPECT_EQ(registry.identify(ticket).verdict, users::Verdict::kValid);
    firm.world.run_for(2s);
    EXPECT_EQ(registry.identify(ticket).verdict, users::Verdict::kUnknown);
  }
}

TEST(Users, AStatusPassExpires) {
  Firm firm(1);
  const users::Keyring keys(firm.cluster);
  const UnixNanos now = firm.world.true_time();
  const std::string pass = keys.status_pass({.name = "token:probe", .token = "probe"}, now);
  EXPECT_EQ(keys.identify(pass, nullptr, now + 9min).verdict, users::Verdict::kValid);
  EXPECT_EQ(keys.identify(pass, nullptr, now + 10min).verdict, users::Verdict::kUnknown);
}

TEST(Users, ARevocationEndsAProducersRun) {
  Firm firm(1);
  Cluster own = firm.cluster;
  own.credentials = {.authority = "a", .feed_token = firm.create("a", {Right::kFeed})};
  const auto& producer = firm.start<Producer>("p", firm.world.machine("p"), own, FeedOptions{}, 0);
  firm.world.run_for(3s);
  EXPECT_FALSE(firm.read_log().bids.empty());
  firm.revoke(own.credentials.feed_token);
  firm.world.run_for(2s);
  EXPECT_THAT(producer.outcome, testing::HasSubstr("revoked"));
}

TEST(Users, AProducerWaitsWhileARestoreHoldsItsToken) {
  Firm firm(1);
  Cluster own = firm.cluster;
  own.credentials = {.authority = "a", .feed_token = firm.create("a", {Right::kFeed})};
  auto& running = firm.start<Producer>("p", firm.world.machine("p"), own, FeedOptions{}, 0);
  firm.world.run_for(1s);
  const users::Caller holder = users::named_tokens(firm.catalog.copy(), {}).at(0);
  const auto move = [&](const std::string& from, const std::string& to) {
    wire::CatalogChange change;
    change.add_writes()->set_key(from);
    change.mutable_writes(0)->set_removed(true);
    change.add_writes()->set_key(to);
    change.mutable_writes(1)->set_value(users::grant_of(holder));
    firm.make(change);
    firm.world.run_for(2s);
  };
  move(holder.token_key, users::held_key(holder));
  const std::size_t stored = firm.read_log().bids.size();
  auto& later = firm.start<Producer>("q", firm.world.machine("q"), own,
                                     FeedOptions{.line = "later"}, 100'000'000'000);
  firm.world.run_for(2s);
  EXPECT_EQ(firm.read_log().bids.size(), stored);
  move(users::held_key(holder), holder.token_key);
  for (Producer* producer : {&running, &later}) {
    producer->end();
    firm.world.run_for(3s);
    EXPECT_EQ(producer->outcome, "ended");
  }
  EXPECT_EQ(firm.read_log().bids.size(), running.sent.size() + later.sent.size());
}

const users::Caller kAnn{.name = "user:ann", .rights = {Right::kRead}};

TEST(Users, ANodeThatRestartsWithoutTheLogTakesNoTicketAndBeginsNoSession) {
  Firm firm(1);
  auto& first = firm.start_registry("p");
  firm.world.run_for(1s);
  const std::string ticket = first.keys().ticket(first.with_session(kAnn, 1h).value());
  firm.end_all_sessions();
  firm.world.network().isolate("q");
  auto& restarted = firm.start_registry("q");
  firm.world.run_for(3s);
  EXPECT_EQ(first.identify(ticket).verdict, users::Verdict::kEnded);
  EXPECT_EQ(restarted.identify(ticket).verdict, users::Verdict::kUndecided);
  EXPECT_EQ(restarted.identify("v").verdict, users::Verdict::kValid);
  EXPECT_FALSE(restarted.with_session(kAnn, 1h));
}

TEST(Users, AnEndingEndsJustTheEarlierSessionsWhateverAPublishersClockSays) {
  for (const Duration error : {-2400h, 0h, 2400h}) {
    Firm firm(1);
    firm.world.machine("p").conditions.clock_error = error;
    auto& registry = firm.start_registry("p");
    const auto& other = firm.start_registry("q");
    firm.end_all_sessions();
    std::string ticket;
    registry.catch_up(
        [&] { ticket = registry.keys().ticket(registry.with_session(kAnn, 1h).value()); });
    firm.world.run_for(1s);
    EXPECT_EQ(registry.identify(ticket).verdict, users::Verdict::kValid);
    EXPECT_EQ(other.identify(ticket).verdict, users::Verdict::kValid);
    firm.end_all_sessions();
    firm.world.run_for(1s);
    EXPECT_EQ(other.identify(ticket).verdict, users::Verdict::kEnded);
  }
}

/// Starts a registry that hears one right clock and one that is off by `error`. The leader has all.
users::Registry& start_between_two_clocks(Firm& firm, Duration error) {
  std::vector<std::string> followers;
  for (const NodeSpec* gateway : firm.cluster.with_role(RoleKind::kGateway)) {
    if (gateway->address.host != firm.leader()) followers.push_back(gateway->address.host);
  }
  firm.world.machine(followers.at(0)).conditions.clock_error = error;
  firm.world.run_for(1s);
  firm.world.network().cut("p", followers.at(1));
  users::Registry& registry = firm.start_registry("p");
  firm.world.run_for(1s);
  return registry;
}

/// The same, but no gateway says that its clock is right, as none of release 0.6.0 does.
users::Registry& start_with_no_word(Firm& firm, Duration error) {
  firm.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    if (message.has_clock_probe()) message.mutable_clock_probe()->clear_is_borne_out();
    return true;
  };
  return start_between_two_clocks(firm, error);
}

TEST(Users, AGatewayThatHasHeardTheThirdTellsWhichClockIsRight) {
  for (const Duration error : {-240h, 240h}) {
    Firm firm(1);
    const auto& other = firm.start_registry("q");
    firm.world.run_for(1s);
    const users::Caller brief = other.with_session(kAnn, 1s).value();
    auto& registry = start_between_two_clocks(firm, error);
    const auto verdict = [](const users::Registry& at, const users::Caller& caller) {
      return at.identify(at.keys().ticket(caller)).verdict;
    };
    EXPECT_NE(verdict(registry, brief), users::Verdict::kValid);
    const std::optional<users::Caller> begun = registry.with_session(kAnn, 1h);
    ASSERT_TRUE(begun);
    EXPECT_LE(begun->until, firm.world.true_time() + 1h);
    EXPECT_EQ(verdict(registry, *begun), users::Verdict::kValid);
    EXPECT_EQ(verdict(other, *begun), users::Verdict::kValid);

    registry.sign_out({&*begun, 1}, [](bool is_done) { EXPECT_TRUE(is_done); });
    firm.world.run_for(1s);
    firm.create("any", {});
    firm.world.run_for(1s);
    EXPECT_EQ(verdict(other, *begun), users::Verdict::kEnded);
  }
}

TEST(Users, OneSlowClockLetsNoExpiredSessionWorkAndUndoesNoSignOut) {
  Firm firm(1);
  const auto& other = firm.start_registry("q");
  firm.world.run_for(1s);
  const users::Caller brief = other.with_session(kAnn, 1s).value();
  const users::Caller lasting = other.with_session(kAnn, 1h).value();
  auto& registry = start_with_no_word(firm, -240h);
  const auto verdict = [](const users::Registry& at, const users::Caller& caller) {
    return at.identify(at.keys().ticket(caller)).verdict;
  };
  EXPECT_EQ(verdict(registry, brief), users::Verdict::kUndecided);
  users::Caller streaming = brief;
  EXPECT_FALSE(registry.confirm(streaming));
  EXPECT_EQ(verdict(registry, lasting), users::Verdict::kValid);
  EXPECT_FALSE(registry.with_session(kAnn, 1h)) << "it would have expired already";

  registry.sign_out({&lasting, 1}, [](bool is_done) { EXPECT_TRUE(is_done); });
  firm.world.run_for(1s);
  firm.create("any", {});
  firm.world.run_for(1s);
  EXPECT_EQ(verdict(other, lasting), users::Verdict::kEnded);
  EXPECT_NE(firm.trail().find(R"("time":"2027-01-15)"), std::string::npos) << firm.trail();
}

TEST(Users, OneFastClockLengthensNoSession) {
  for (const auto start : {start_between_two_clocks, start_with_no_word}) {
    Firm firm(1);
    const auto& registry = start(firm, 1h);
    EXPECT_LE(registry.with_session(kAnn, 2h).value().until, firm.world.true_time() + 2h + 1s);
  }
}

TEST(Users, ATokenHoldsAtADistantNodeAsSoonAsItIsMade) {
  Firm firm(1);
  firm.world.network().conditions.distance = [](const std::string& from, const std::string& to) {
    return from == "p" || to == "p" ? 150ms : 0ms;
  };
  auto& registry = firm.start_registry("p");
  firm.world.run_for(3s);
  const std::string token = firm.create("a", {Right::kRead});
  ASSERT_TRUE(registry.is_unsure_of(token));
  std::optional<users::Verdict> verdict;
  registry.catch_up([&] { verdict = registry.identify(token).verdict; });
  firm.world.run_for(1s);
  EXPECT_EQ(verdict, users::Verdict::kValid);
}

TEST(Users, AGatewayThatIsCutOffKnowsATokenThatHadNotCalledBefore) {
  Firm firm(1);
  wire::Hello hello = firm.cluster.hello("caller", wire::Hello::STATUS);
  hello.set_token(firm.create("a", {Right::kFeed}));
  firm.world.run_for(1s);
  for (const char* other : {"g2", "g3"}) firm.world.machine(other).lose_power();
  firm.world.run_for(3s);
  bool is_admitted = false;
  const Dialer dialer(firm.world.machine("reader"), {{"g1", 1}}, hello,
                      {.on_message = [&](wire::Message& it) { is_admitted |= it.has_status(); }});
  EXPECT_TRUE(firm.world.run_until([&] { return is_admitted; }, 5s));
}

TEST(Users, ARevokedTokenIsToldSoThoughOneGatewayIsCutOff) {
  for (const char* absent : {"g1", "g2", "g3"}) {
    Firm firm(1);
    Cluster own = firm.cluster;
    own.credentials = {.authority = "a", .view_token = firm.create("a", {Right::kRead})};
    auto& archive = firm.start<Archive>("r", firm.world.machine("r"), own, "r");
    firm.world.run_for(1s);
    for (const NodeSpec& other : own.nodes) {
      if (other.name == absent) continue;
      firm.world.network().cut(other.name, absent);
      firm.world.network().cut(absent, other.name);
    }
    firm.revoke(own.credentials.view_token);
    firm.world.run_for(2s);
    std::string failure;
    const Handle asking =
        archive.summary([](auto&) {}, [&](const auto& error) { failure = error.value().what(); });
    firm.world.run_until([&] { return !failure.empty(); }, 60s);
    EXPECT_THAT(failure, testing::HasSubstr("revoked"));
  }
}

TEST(Users, TheTrailHasALineForEachChangeThatIsMadeAndForNoOther) {
  Firm firm(1);
  std::vector<Handle> tries;
  for (const std::string what : {"made", "beaten"}) {
    wire::CatalogChange change;
    users::add_token(change, {.name = "token:a", .token = "a"}, firm.catalog.copy());
    users::attach_audit(firm.world.machine("operator"), change, {.caller = kAnn, .what = what});
    tries.push_back(firm.catalog.change(change, [](const auto&) {}));
  }
  firm.world.run_for(1s);
  EXPECT_THAT(firm.trail(), testing::AllOf(testing::HasSubstr("made"),
                                           testing::Not(testing::HasSubstr("beaten"))));
}

TEST(Users, SettingsThatOutlastACrashOfAllGatewaysAreInTheTrail) {
  Firm firm(1);
  wire::Message follow;
  follow.mutable_archive()->mutable_follow();
  wire::Message proposal;
  (*proposal.mutable_archive()->mutable_settings() = firm.cluster.settings).set_window(31);
  firm.produce("feed", {});
  firm.world.run_for(3s);
  // The line is slow to reach the log.
  firm.world.network().inspector = [&world = firm.world, until = firm.world.elapsed() + 500ms](
                                       auto&, auto&, wire::Message& message) {
    return world.elapsed() > until || !message.has_catalog() ||
           !wire::catalog_message(message).has_change();
  };
  bool is_made = false;
  std::optional<Dialer> dialer;
  const auto on_open = [&] {
    dialer->send(follow);
    dialer->send(proposal);
  };
  const auto on_message = [&](wire::Message& message) {
    is_made = is_made || message.archive().head().settings().window() == 31;
  };
  dialer.emplace(firm.world.machine("reader"), std::vector<Address>{{firm.leader(), 1}},
                 firm.cluster.hello("caller", wire::Hello::PROPOSE),
                 Dialer::Handlers{on_open, on_message, [](std::string_view) {}});
  ASSERT_TRUE(firm.world.run_until([&] { return is_made; }, 3s));
  for (const NodeSpec& gateway : firm.cluster.nodes) firm.world.machine(gateway.name).kill();
  for (const NodeSpec& gateway : firm.cluster.nodes) firm.world.machine(gateway.name).reboot();
  firm.world.run_for(10s);
  EXPECT_THAT(firm.trail(), testing::HasSubstr("proposed"));
}

TEST(Users, TheTrailIsOldestFirstThoughANodeHeldItsLines) {
  Firm firm(1);
  auto& held = firm.start_registry("p");
  auto& prompt = firm.start_registry("q");
  firm.world.network().isolate("p");
  held.audit(kAnn, users::Event::kExport, "earlier");
  firm.world.run_for(1s);
  prompt.audit(kAnn, users::Event::kExport, "later");
  firm.world.run_for(1s);
  firm.world.network().heal();
  firm.world.run_for(10s);
  EXPECT_THAT(firm.read_trail().lines(),
              testing::ElementsAre(testing::HasSubstr("earlier"), testing::HasSubstr("later")));
  EXPECT_THAT(firm.read_trail().gaps(), testing::IsEmpty());
}

TEST(Users, AReadOfTheTrailSaysWhatRetentionHasCut) {
  Firm firm(1, [](Cluster& cluster) {
    cluster.settings.set_step_s(60);
    cluster.settings.set_window(5);
    cluster.tuning.election_timeout = 1500ms;
    cluster.tuning.retention_bytes = 1;
  });
  firm.end_all_sessions();
  Producer& producer = firm.produce("a", {});
  firm.world.run_for(1s);
  producer.ticker.reset();
  firm.world.run_for(24min);  // Two segments are closed by their age.
  EXPECT_THAT(firm.read_trail().gaps(), testing::ElementsAre(testing::EndsWith("until now")));
  firm.end_all_sessions();
  EXPECT_THAT(firm.read_trail().gaps(), testing::ElementsAre(testing::HasSubstr("until 20")));
}

TEST(Users, AnOrderlyStopLosesNoLineOrCountEvenWithoutTheLog) {
  for (const bool is_cut_off : {false, true}) {
    Firm firm(1);
    Env& env = firm.world.machine("p");
    firm.world.machine("p").boot([](Env&) { return std::make_shared<char>(); });
    std::optional<users::Registry> registry;
    const auto start = [&] {
      registry.emplace(env, firm.cluster, "p");
      registry->keep_audit_in(env.disk(), "audit");
    };
    start();
    if (is_cut_off) firm.world.network().isolate("p");
    for (int i = 0; i < 150; ++i) registry->audit(kAnn, users::Event::kExport, "csv");
    registry->flush_audit([] {});
    firm.world.run_for(1s);
    registry.reset();
    if (is_cut_off) {
      firm.world.network().heal();
      start();
      firm.world.run_for(5s);
    }
    const std::string trail = firm.trail();
    EXPECT_EQ(std::ranges::count(trail, '\n'), 121);
    EXPECT_THAT(trail, testing::HasSubstr(R"("count":30)"));
  }
}

TEST(Users, ARefusalIsNoRepeatOfAnotherTokensOrOfOneBeforeAChange) {
  Firm firm(1);
  auto& registry = firm.start_registry("p");
  users::Caller caller = kAnn;
  for (const char* token : {"a", "a", "b"}) {
    caller.token = token;
    registry.audit(caller, users::Event::kRefusal, "no (from host:1)");
  }
  registry.audit(caller, users::Event::kChange, "asked");
  registry.audit(caller, users::Event::kRefusal, "no (from host:2)");
  firm.world.run_for(5s);
  EXPECT_EQ(firm.read_trail().lines().size(), 4);
}

TEST(Users, ASavedLineOutlastsLossesOfPowerAndIsInTheTrailOnce) {
  Firm firm(1);
  sim::Machine& machine = firm.world.machine("p");
  users::Registry* registry = nullptr;
  machine.boot([&](Env& env) {
    auto made = std::make_shared<users::Registry>(env, firm.cluster, "p");
    made->keep_audit_in(env.disk(), "audit");
    registry = made.get();
    return made;
  });
  firm.world.network().isolate("p");
  for (const char* what : {"first", "second"}) {
    registry->audit(kAnn, users::Event::kChange, what);
    bool is_saved = false;
    registry->save_audit([&](bool is_kept) { is_saved = is_kept; });
    ASSERT_TRUE(firm.world.run_until([&] { return is_saved; }, 5s));
    for (int loss = 0; loss < 2; ++loss) {
      machine.lose_power();
      machine.reboot();
      firm.world.run_for(1s);
    }
  }
  firm.world.network().heal();
  firm.world.run_for(10s);
  EXPECT_THAT(firm.read_trail().lines(),
              testing::ElementsAre(testing::HasSubstr("first"), testing::HasSubstr("second")));
  EXPECT_THAT(machine.disk().list(), testing::IsEmpty());
  machine.kill();
}

/// How long a publisher goes on serving a private view after the token's revocation, under a
/// fault that the seed picks. Sabotaged, it trusts its copy of the catalog however old it is.
Duration time_to_cut(std::uint64_t seed, bool is_sabotaged) {
  Firm firm(seed);
  const std::string token = firm.create("a", {Right::kRead});
  auto& registry = firm.start<users::Registry>("p", firm.world.machine("p"), firm.cluster, "p");
  registry.follow();
  firm.world.run_for(1s + seed * 37ms % 1s);
  const Handle stream = std::make_shared<char>();
  bool is_cut = false;
  const auto allows = [&](const users::Caller& caller) {
    return is_sabotaged ||
           may(caller, users::Action::kRead, {users::Thing::Kind::kView, "token:a"});
  };
  registry.watch(stream, registry.identify(token).caller, allows, [&] { is_cut = true; });
  const std::string leader = firm.leader();
  firm.world.machine(leader).lose_power();
  firm.world.run_for(3s);
  firm.world.machine(leader).reboot();
  firm.world.run_for(2s);
  EXPECT_FALSE(is_cut) << "a failover alone cuts nobody off";

  if (seed % 3 == 1) firm.world.network().isolate("p");
  if (seed % 3 == 2) {
    // It hears only a leader that the others have left behind.
    const std::string deposed = firm.leader();
    for (const NodeSpec& other : firm.cluster.nodes) {
      if (other.name == deposed) continue;
      firm.world.network().cut(other.name, "p");
      firm.world.network().cut(other.name, deposed);
    }
  }
  firm.revoke(token);
  const Duration revoked = firm.world.elapsed();
  firm.world.run_until([&] { return is_cut; }, 10s);
  return firm.world.elapsed() - revoked;
}

class Revoked : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Revoked, NothingPrivateIsServedTwoSecondsLater) {
  EXPECT_LT(time_to_cut(GetParam(), false), 2s);
}

INSTANTIATE_TEST_SUITE_P(Seed, Revoked, sim::seeds(6));

TEST(UsersSabotage, APublisherThatTrustsAnOldCopyIsCaught) { EXPECT_GT(time_to_cut(1, true), 2s); }

}  // namespace
}  // namespace comove
