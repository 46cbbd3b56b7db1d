// What a rule may read, what its owner is told, and what an Alertmanager hears of that.
#include <absl/time/time.h>

#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Words = std::vector<std::string>;

const std::string kAnns = "desk@user:ann";
const std::string kBobs = "desk@user:bob";

class Rules : public testing::Test {
 protected:
  Rules() {
    wire::CatalogChange change;
    for (const auto& [name, rule] : firm_.seen.rules) {
      if (name != "0") risk::add_write(change, risk::kRulePrefix + name, nullptr);
    }
    firm_.make(change);
  }

  /// Bob, as he signs on for so long.
  users::Caller bob(Words teams, Duration length = 1h) {
    users::Caller user{.name = "user:bob",
                       .teams = std::move(teams),
                       .rights = {users::Right::kRead, users::Right::kCreate},
                       .session = "his",
                       .until = world_.true_time() + length};
    users::date_session(user, firm_.catalog());
    return user;
  }

  void sign_on(const users::Caller& user) {
    bool is_taken = false;
    firm_.services[1]->take_sign_on(user, [&](bool result) { is_taken = result; });
    ASSERT_TRUE(world_.run_until([&] { return is_taken; }, 6s));
  }

  /// It holds every instrument, or else none. Returns the last version before it applies.
  std::int64_t put_book(const std::string& id, const Words& shares, bool is_exposed = true) {
    risk::Values values{{"NOWHERE", 1}};
    for (std::size_t v = 0; is_exposed && v < kInstruments; ++v) values[fmt::format("S{}", v)] = 1;
    std::optional<risk::BookHead> former;
    if (const auto* entry = firm_.catalog().find(risk::kBookPrefix + id)) former.emplace(*entry);
    const users::Thing thing{users::Thing::Kind::kBook, id.substr(id.find('@') + 1), shares};
    firm_.make(
        risk::draft_revision(id, thing, former ? &*former : nullptr, nullptr, values, {}).change);
    return firm_.catalog().find(risk::kBookPrefix + id)->sealed();
  }

  /// It fires for any group in which the book has a position. Without one it covers each.
  void put_rule(const std::string& name, const users::Caller& maker, const std::string& book,
                const std::string& view = "default", const std::string& to = "sound") {
    wire::Rule rule;
    rule.set_owner(maker.name);
    rule.set_grant(risk::grant_for_rules(maker));
    rule.set_view(view);
    rule.set_is_of_list(view == "list");
    rule.set_book(book);
    if (!book.empty()) {
      const risk::BookHead head(*firm_.catalog().find(risk::kBookPrefix + book));
      rule.set_book_created_in(risk::created_in(head.entry, head.book));
    }
    rule.add_to(to);
    firm_.write(risk::kRulePrefix + name, &rule);
  }

  /// Each change in the kind or reason of the rule's alerts, after this much more time.
  Words story(const std::string& rule, Duration wait = 8s) {
    world_.run_for(wait);
    Words words;
    for (const wire::Alert& alert : alerts_of(rule)) {
      const std::string word = alert.kind() == wire::Alert::INTERRUPTED ? alert.reason()
                               : alert.kind() == wire::Alert::RESUMED   ? "resumed"
                                                                        : "share";
      if (words.empty() || word != "share" || words.back() != word) words.push_back(word);
    }
    return words;
  }

  /// The same without the figures.
  Words faults(const std::string& rule, Duration wait = 8s) {
    Words words = story(rule, wait);
    std::erase(words, "share");
    return words;
  }

  std::vector<wire::Alert> alerts_of(const std::string& rule) {
    return firm_.alerts([&](const wire::Alert& alert) {
      const bool is_of_outage = alert.rule().empty() && alert.owner() == "user:bob";
      return (alert.rule() == rule || is_of_outage) && alert.kind() != wire::Alert::ENDED;
    });
  }

  /// The version of the rule's first alert with a figure.
  std::int64_t first_figure(const std::string& rule) {
    const std::vector<wire::Alert> alerts = alerts_of(rule);
    const auto first = std::ranges::find(alerts, wire::Alert::SHARE, &wire::Alert::kind);
    return first != alerts.end() ? first->version() : 0;
  }

  void stop_judges(Duration time) {
    for (const char* judge : {"judge-1", "judge-2"}) {
      firm_.scenario.faults.inject(Fault::kKill, judge, time);
    }
  }

  RiskFirm firm_{1};
  World& world_ = firm_.world;
};

TEST_F(Rules, HaveTheTeamsOfTheirOwnersNewestSignOn) {
  put_book(kAnns, {"team:oil"}, false);
  put_rule("peek", bob({"oil"}), kAnns);
  EXPECT_THAT(story("peek", 3s), IsEmpty());
  sign_on(bob({"bonds"}));
  put_book(kAnns, {"team:oil"});
  EXPECT_THAT(story("peek"), ElementsAre("no such book"));
  sign_on(bob({"oil"}));
  EXPECT_THAT(faults("peek"), ElementsAre("no such book", "resumed"));
  EXPECT_NE(first_figure("peek"), 0);
}

TEST_F(Rules, LoseTheirTeamsAsTheSignOnEndsAndKeepTheirOwnersBooks) {
  put_book(kAnns, {"team:oil"}, false);
  put_book(kBobs, {}, false);
  put_rule("team", bob({"oil"}, 3s), kAnns);
  put_rule("own", bob({"oil"}, 3s), kBobs);
  world_.run_for(3s);
  put_book(kAnns, {"team:oil"});
  put_book(kBobs, {});
  EXPECT_THAT(story("team"), ElementsAre("sign-in ended"));
  EXPECT_THAT(story("own", 0s), ElementsAre("share"));

  sign_on(bob({"oil"}));
  world_.run_for(8s);
  wire::CatalogChange change;
  users::end_sessions(change, "user:bob", world_.true_time());
  firm_.make(change);
  EXPECT_THAT(faults("team"), ElementsAre("sign-in ended", "resumed", "sign-in ended"));
}

TEST_F(Rules, OnEveryBookTellThatTheyLoseTheirTeamsAndKeepTheirOwnersBooks) {
  put_book(kAnns, {"team:oil"}, false);
  put_rule("all", bob({"oil"}, 3s), "");
  EXPECT_THAT(story("all"), ElementsAre("sign-in ended"));
  EXPECT_EQ(firm_.stopped(), "1 (sign-in ended)");
  put_book(kBobs, {});
  EXPECT_THAT(story("all", 3s), ElementsAre("sign-in ended", "share"));
  sign_on(bob({"oil"}));
  EXPECT_THAT(faults("all"), ElementsAre("sign-in ended", "resumed"));
}

TEST_F(Rules, OfAFormerUserReadNothingThatIsSharedWithEveryone) {
  put_rule("all", bob({}, 2s), "");
  EXPECT_THAT(story("all", 4s), IsEmpty()) << "it has lost nothing";
  put_book(kAnns, {"everyone"});
  EXPECT_THAT(story("all", 4s), ElementsAre("sign-in ended"));
}

TEST_F(Rules, OnEveryBookTellOfEachThatIsLostUntilItIsPutAgain) {
  const users::Thing thing{users::Thing::Kind::kBook, "user:bob"};
  wire::CatalogChange lost =
      risk::draft_revision(kBobs, thing, nullptr, nullptr, {{"S0", 1}}, {}).change;
  for (wire::CatalogEntry& entry : *lost.mutable_writes()) entry.set_attachment("damaged");
  firm_.make(lost);
  put_rule("all", bob({}), "");
  stop_judges(2s);
  EXPECT_THAT(faults("all", 20s), testing::Contains("book unreadable").Times(1));
  EXPECT_EQ(firm_.stopped(), "1 (book unreadable)");
  put_book(kBobs, {});
  world_.run_for(8s);
  EXPECT_EQ(firm_.stopped(), "");
  EXPECT_THAT(alerts_of("all"), testing::Contains(testing::Truly([](const wire::Alert& alert) {
                return alert.kind() == wire::Alert::RESUMED && alert.book() == kBobs;
              })));
}

TEST_F(Rules, OnEveryBookCheckANewOneFromItsFirstVersion) {
  put_rule("all", bob({}), "");
  for (int number = 0; number < 5; ++number) {
    // Just before a close, and just after another book.
    world_.run_for(1700ms - world_.true_time().time_since_epoch() % 1s);
    put_book(fmt::format("other-{}@user:bob", number), {}, false);
    world_.run_for(150ms);
    const std::string id = fmt::format("new-{}@user:bob", number);
    const std::int64_t sealed = put_book(id, {});
    world_.run_for(2s);
    EXPECT_EQ(firm_.alerts([&](auto& it) { return it.book() == id; }).at(0).version(), sealed + 1);
  }
}

TEST_F(Rules, OnEveryBookOfAListMissNoVersionAsAPublisherFails) {
  wire::ListView list = *lists::find_view(firm_.catalog(), "list");
  list.set_owner("user:bob");
  firm_.write(lists::kViewPrefix + "list", &list);
  for (int number = 0; number < 24; ++number) put_book(fmt::format("{}@user:bob", number), {});
  put_rule("all", bob({}), "", "list");
  for (const Duration offset : {100ms, 450ms, 800ms}) {
    world_.run_for(9s + offset);
    world_.machine(kHosts[0]).kill();
    world_.run_for(3s);
    world_.machine(kHosts[0]).reboot();
  }
  EXPECT_THAT(faults("all", 2s), IsEmpty());
}

TEST_F(Rules, OnEveryBookTellIfOnePublisherAloneLacksTheirViewsResults) {
  wire::ListView list = *lists::find_view(firm_.catalog(), "list");
  list.set_owner("user:bob");
  firm_.write(lists::kViewPrefix + "list", &list);
  for (int number = 0; number < 24; ++number) put_book(fmt::format("{}@user:bob", number), {});
  put_rule("all", bob({}), "", "list");
  EXPECT_THAT(faults("all"), IsEmpty());
  const std::string holder = firm_.holder(risk::shard_of("list")).host();
  const std::string& deaf = kHosts.at(holder == kHosts[0] ? 1 : 0);
  world_.network().inspector = [&](auto&, auto& to, wire::Message& message) {
    return to != deaf || message.lists().empty();
  };
  EXPECT_THAT(faults("all", risk::Progress::kMostLag + 5s), ElementsAre("behind"));
  world_.network().inspector = nullptr;
}

TEST_F(Rules, OnGainsMissNoVersionAsAllPublishersRestart) {
  put_book(kBobs, {});
  put_rule("losing", bob({}), kBobs);
  auto rule = risk::value_in<wire::Rule>(firm_.catalog().find(risk::kRulePrefix + "losing"));
  rule.set_when(wire::Rule::PNL);
  rule.set_steps(2);
  rule.set_above(1e9);
  firm_.write(risk::kRulePrefix + "losing", &rule);
  world_.run_for(30s);
  firm_.stop_services();
  world_.run_for(2s);
  firm_.restart_services();
  EXPECT_THAT(story("losing"), IsEmpty());
}

TEST_F(Rules, EndWhatFellDueBeforeARestore) {
  put_book(kBobs, {});
  put_rule("own", bob({}), kBobs);
  world_.run_for(3s);
  put_book(kBobs, {}, false);
  world_.run_for(3s);
  firm_.stop_services();
  world_.run_for(1s * risk::kRearmSteps);
  const wire::Rule any;
  firm_.write(std::string{Catalog::kRestoredKey}, &any);
  firm_.restart_services();
  EXPECT_THAT(story("own", 10s), ElementsAre("share", "restored", "resumed"));
  const auto is_end = [](const wire::Alert& it) { return it.rule() == "own" && it.since() != 0; };
  EXPECT_THAT(firm_.alerts(is_end), testing::Not(IsEmpty()));
}

TEST_F(Rules, GoOnOnceAHeldTokenIsReinstated) {
  users::Caller holder{.name = "token:risk",
                       .rights = {users::Right::kRead, users::Right::kReadAllBooks},
                       .token = "risk"};
  wire::CatalogChange created;
  holder.token_key = users::token_key(users::add_token(created, holder, firm_.catalog()));
  firm_.make(created);
  put_book(kAnns, {});
  put_rule("watch", holder, kAnns);
  world_.run_for(3s);
  firm_.write(holder.token_key, nullptr);
  EXPECT_THAT(story("watch"), ElementsAre("share", "token ended"));
  created.clear_conditions();
  firm_.make(created);
  EXPECT_THAT(faults("watch"), ElementsAre("token ended", "resumed"));
}

TEST_F(Rules, ThatAreCheckedLateSeeOnlyWhatWasSharedAtThatVersion) {
  const auto share_list = [&](std::int64_t after) {
    wire::ListView list = *lists::find_view(firm_.catalog(), "list");
    list.set_owner("user:ann");
    list.clear_shares();
    list.clear_shared_after();
    list.add_shares("user:bob");
    list.add_shared_after(after);
    firm_.write(lists::kViewPrefix + "list", &list);
  };
  world_.run_for(2s);
  firm_.stop_services();
  put_book(kAnns, {});
  put_book(kBobs, {});
  put_rule("book", bob({}), kAnns);
  put_rule("list", bob({}), kBobs, "list");
  put_rule("control", bob({}), kBobs);
  world_.run_for(4s);
  const std::int64_t hidden_until = put_book(kAnns, {"user:bob"});
  share_list(hidden_until);
  firm_.restart_services();
  EXPECT_THAT(faults("book", 10s), ElementsAre("no such book", "resumed"));
  EXPECT_THAT(faults("list", 0s), ElementsAre("no such view", "resumed"));
  EXPECT_LT(first_figure("control"), hidden_until);
  EXPECT_EQ(first_figure("book"), hidden_until + 1);
  EXPECT_EQ(first_figure("list"), hidden_until + 1);
}

TEST_F(Rules, TellOfABookThatIsDroppedOvernightAndTakeNoLaterOneOfItsName) {
  put_book(kBobs, {}, false);
  put_rule("own", bob({}), kBobs);
  stop_judges(10s);
  EXPECT_THAT(story("own", 6s), ElementsAre("stale"));
  firm_.write(risk::kBookPrefix + kBobs, nullptr);
  EXPECT_THAT(story("own", 2s), ElementsAre("stale", "no such book"));
  put_book(kBobs, {});
  EXPECT_THAT(story("own", 15s), ElementsAre("stale", "no such book"));
}

TEST_F(Rules, RaiseNothingForTheVersionsBeforeARestore) {
  world_.run_for(2s);
  firm_.stop_services();
  put_book(kBobs, {});
  put_rule("own", bob({}), kBobs);
  world_.run_for(4s);
  const wire::Rule any;
  firm_.write(std::string{Catalog::kRestoredKey}, &any);
  const Version restored = firm_.scenario.now();
  firm_.restart_services();
  EXPECT_THAT(faults("own", 10s), ElementsAre("restored", "resumed"));
  EXPECT_EQ(first_figure("own"), count(restored) + 1);
}

/// Keeps alerts as Alertmanager does, until their end.
class RulesToAlertmanager : public Rules {
 protected:
  RulesToAlertmanager() {
    firm_.own_destination = [this](const risk::Post& post) {
      const boost::json::value body = boost::json::parse(post.body);
      for (const boost::json::value& alert : body.as_array()) {
        const std::string text{alert.at("endsAt").as_string()};
        absl::Time end;
        EXPECT_TRUE(absl::ParseTime(absl::RFC3339_full, text, &end, nullptr));
        const boost::json::value& labels = alert.at("labels");
        held_[std::string{labels.at("id").as_string()}] = {
            std::string{labels.at("alertname").as_string()}, to_time(absl::ToUnixNanos(end))};
      }
      return risk::Reply{};
    };
    wire::Destination pager;
    pager.set_kind(wire::Destination::ALERTMANAGER);
    pager.set_url("own");
    firm_.write(risk::kDestinationPrefix + "pager", &pager);
  }

  std::set<std::string> firing_after(Duration wait) {
    world_.run_for(wait);
    std::set<std::string> names;
    for (const auto& [id, alert] : held_) {
      if (alert.second > world_.true_time()) names.insert(alert.first);
    }
    return names;
  }

  static constexpr Duration kRound = risk::Firing::kRepeatPeriod + 1s;
  /// By id: the name and the end.
  std::map<std::string, std::pair<std::string, UnixNanos>> held_;
};

TEST_F(RulesToAlertmanager, RepeatAnAlertWhileItLastsWhoeverSendsAndThenResolveIt) {
  put_book(kBobs, {});
  put_rule("paged", bob({}), kBobs, "default", "pager");
  EXPECT_THAT(firing_after(3s), ElementsAre("comove_share"));
  held_.clear();
  EXPECT_THAT(firing_after(kRound), ElementsAre("comove_share")) << "after its restart";

  put_book(kAnns, {"user:bob"}, false);
  put_rule("stopped", bob({}), kAnns, "default", "pager");
  put_book(kAnns, {}, false);
  world_.run_for(2 * risk::Firing::kLeastLife + kRound);
  firm_.holder().kill();
  held_.clear();
  EXPECT_THAT(firing_after(kRound), ElementsAre("comove_interrupted", "comove_share"));

  put_book(kAnns, {"user:bob"}, false);
  put_book(kBobs, {}, false);
  EXPECT_THAT(firing_after(6s + kRound), ElementsAre("comove_share")) << "until the rule rearms";
  EXPECT_THAT(firing_after(risk::Firing::kLeastLife), IsEmpty());
  held_.clear();
  EXPECT_THAT(firing_after(kRound), IsEmpty());

  world_.run_for(risk::Firing::kResolvingTime - risk::Firing::kBackdating);
  held_.clear();
  world_.run_for(kRound);
  EXPECT_THAT(held_, IsEmpty());
}

TEST_F(RulesToAlertmanager, HearNothingFromASenderThatIsCutOff) {
  put_book(kBobs, {});
  put_rule("paged", bob({}), kBobs, "default", "pager");
  EXPECT_THAT(firing_after(3s), ElementsAre("comove_share"));
  const std::string sender = firm_.holder().host();
  for (const std::string& host : kHosts) {
    if (host != sender) world_.machine(host).kill();
  }
  firm_.scenario.faults.inject(Fault::kDeaf, sender, 1min);
  world_.run_for(1s);
  held_.clear();
  EXPECT_THAT(firing_after(2 * kRound), IsEmpty());
}

class RulesToWebhook : public Rules {
 protected:
  void put_hook() {
    firm_.own_destination = [this](const risk::Post& post) {
      ids_.push_back(post.headers.at(0));
      return reply_;
    };
    wire::Destination hook;
    hook.set_url("own");
    firm_.write(risk::kDestinationPrefix + "hook", &hook);
  }

  void raise(const std::string& rule) {
    put_book(kBobs, {});
    put_rule(rule, bob({}), kBobs, "default", "hook");
  }

  risk::Reply reply_;
  Words ids_;
};

TEST_F(RulesToWebhook, WaitAsTheyAreAskedAndThenSendTheSameMessage) {
  reply_ = {.error = "it answers 429", .retry_after = 8s};
  put_hook();
  raise("first");
  ASSERT_TRUE(world_.run_until([&] { return !ids_.empty(); }, 3s));
  const Duration refused_at = world_.elapsed();
  reply_ = {};
  raise("second");
  ASSERT_TRUE(world_.run_until([&] { return ids_.size() > 2; }, 10s));
  EXPECT_GE(world_.elapsed() - refused_at, 8s);
  EXPECT_EQ(ids_[1], ids_[0]);
  EXPECT_NE(ids_[2], ids_[0]);
}

TEST_F(RulesToWebhook, AreInTroubleWhileARestoreHoldsTheirDestination) {
  const wire::Destination held;
  firm_.write(risk::kDestinationPrefix + "hook", &held);
  world_.run_for(2s);
  EXPECT_EQ(firm_.trouble(), "");
  raise("first");
  world_.run_for(3s);
  EXPECT_THAT(firm_.trouble(), testing::HasSubstr("a restore holds destination hook"));
  put_hook();
  world_.run_for(2s);
  EXPECT_THAT(ids_, testing::Not(IsEmpty()));
  EXPECT_EQ(firm_.trouble(), "");
}

TEST_F(RulesToWebhook, SendNoMoreToOneThatIsGoneUntilItIsPutAgain) {
  reply_ = {.error = "it answers 410", .is_gone = true};
  put_hook();
  raise("first");
  world_.run_for(5s);
  firm_.stop_services();
  firm_.restart_services();
  world_.run_for(5s);
  EXPECT_EQ(ids_.size(), 1);
  EXPECT_EQ(firm_.trouble(), "destination hook is gone; put it again");
  reply_ = {};
  put_hook();
  world_.run_for(2s);
  EXPECT_GT(ids_.size(), 1);
  EXPECT_EQ(firm_.trouble(), "");
}

}  // namespace
}  // namespace comove::sim
