#include <set>

#include "catalog/messages.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"
#include "users/entries.hpp"

namespace comove {
namespace {

using users::Right;
using Words = std::set<std::string>;

/// A secured cluster, and an operator who makes and revokes tokens.
class Firm : public Rig {
 public:
  explicit Firm(std::uint64_t seed)
      : Rig(seed,
            [](Cluster& made) {
              made.credentials = {
                  .authority = "a", .node_token = "n", .feed_token = "f", .view_token = "v"};
            }),
        catalog(start<CatalogClient>("operator", world.machine("operator"), cluster, "operator",
                                     std::vector{users::kTokenPrefix}, CatalogClient::OnChange{})) {
    world.run_for(1s);
  }

  void make(const wire::CatalogChange& change) {
    std::optional<wire::CatalogOutcome> outcome;
    const Handle trying = catalog.change(change, [&](const auto& it) { outcome = it; });
    world.run_until([&] { return outcome.has_value(); }, 10s);
    EXPECT_EQ(outcome.value().verdict(), wire::CatalogOutcome::MADE);
  }

  std::string create(const std::string& name, const users::Rights& rights,
                     const std::vector<std::string>& lines = {}) {
    wire::CatalogChange change;
    const std::string secret = users::add_token(
        change, {.name = "token:" + name, .rights = rights, .lines = lines, .token = name},
        catalog.copy());
    make(change);
    return secret;
  }

  void revoke(const std::string& secret) {
    wire::CatalogChange change;
    users::revoke_token(change, {.token_key = users::token_key(secret)});
    make(change);
  }

  /// Whether the leader lets this token make the call and send the message, if there is one.
  bool admits(const std::string& token, wire::Hello::Purpose purpose,
              const wire::Message& message = {}) {
    wire::Hello hello = cluster.hello("caller", purpose);
    hello.set_token(token);
    bool is_refused = false;
    std::optional<Dialer> dialer;
    const auto on_open = [&] {
      if (message.kind_case() != wire::Message::KIND_NOT_SET) dialer->send(message);
    };
    const auto on_close = [&](std::string_view reason) {
      is_refused = is_refused || reason.find("token") != std::string_view::npos;
    };
    const auto on_message = [&](wire::Message& answer) {
      on_close(answer.archive().page().error());
    };
    dialer.emplace(
        world.machine("reader"), std::vector<Address>{{leader(), 1}}, hello,
        Dialer::Handlers{.on_open = on_open, .on_message = on_message, .on_close = on_close});
    world.run_for(300ms);
    return !is_refused;
  }

  std::string trail() {
    std::string lines;
    const auto records = query<wire::Record>(
        [](Archive& archive, auto each, auto done) { return archive.catalog_changes(each, done); });
    for (const wire::Record& record : records.value()) {
      wire::CatalogChange change;
      change.ParseFromString(record.catalog());
      for (const auto& entry : change.writes()) lines += entry.value();
    }
    return lines;
  }

  CatalogClient& catalog;
};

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
  const Words own_line = any + Words{"FEED", "own line", "feed 2", "feed 6"};
  const Words all_lines = own_line + Words{"feed 1", "feed 50"};
  EXPECT_EQ(allowed("v"), exporting);
  EXPECT_EQ(allowed("f"), all_lines);
  EXPECT_EQ(allowed(firm.create("a", {Right::kRead, Right::kCreate})), reading);
  EXPECT_EQ(allowed(firm.create("b", {Right::kRead, Right::kExport})), exporting);
  EXPECT_EQ(allowed(firm.create("c", {Right::kFeed})), all_lines);
  EXPECT_EQ(allowed(firm.create("d", {Right::kFeed}, {"own"})), own_line);
  EXPECT_EQ(allowed(firm.create("e", {Right::kRead, Right::kOperate})),
            (reading + Words{"PROPOSE", "archive 7", "CATALOG_CHANGES"}));
  EXPECT_EQ(allowed(firm.create("g", {Right::kReadAllBooks})), any);
  const users::Caller ann{.name = "user:ann", .rights = {Right::kRead}, .session = "1"};
  EXPECT_EQ(allowed(users::Keyring(firm.cluster).ticket(ann)), reading);
  const std::string revoked = firm.create("h", {Right::kRead});
  firm.revoke(revoked);
  for (const std::string& token : {revoked, std::string("wrong"), std::string()}) {
    EXPECT_EQ(allowed(token), Words{});
  }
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

TEST(Users, SettingsThatOutlastACrashOfAllGatewaysAreInTheTrail) {
  Firm firm(1);
  wire::Message follow;
  follow.mutable_archive()->mutable_follow();
  wire::Message proposal;
  (*proposal.mutable_archive()->mutable_settings() = firm.cluster.settings).set_window(31);
  firm.produce("feed", {});
  firm.world.run_for(3s);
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
  ASSERT_TRUE(firm.world.run_until([&] { return is_made; }, 1s));
  for (const NodeSpec& gateway : firm.cluster.nodes) firm.world.machine(gateway.name).kill();
  for (const NodeSpec& gateway : firm.cluster.nodes) firm.world.machine(gateway.name).reboot();
  firm.world.run_for(10s);
  EXPECT_THAT(firm.trail(), testing::HasSubstr("proposed"));
}

TEST(Users, AChangeIsInTheTrailIfAndOnlyIfItWasMade) {
  Firm firm(1);
  auto& registry = firm.start<users::Registry>("p", firm.world.machine("p"), firm.cluster, "p");
  for (const char* what : {"made", "in conflict"}) {
    wire::CatalogChange change;
    change.add_conditions()->set_key("x");
    change.add_writes()->set_key("x");
    registry.audit_within(change, {.name = "user:ann"}, what);
    const Handle trying = firm.catalog.change(change, [](const auto&) {});
    firm.world.network().isolate("p");
    firm.world.run_for(1s);
  }
  EXPECT_THAT(firm.trail(), testing::HasSubstr(R"("what":"made")"));
  EXPECT_EQ(std::ranges::count(firm.trail(), '\n'), 1);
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
