#include "roles/gateway/lists/list_table.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "catalog/list_edit.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

struct Books : testing::Test {
  Books() { seal(100); }

  void define(const std::string& name, std::uint32_t window = 0, bool removed = false) {
    wire::ListView list;
    list.mutable_view()->set_name(name);
    list.mutable_view()->set_window(window);
    list.add_symbols("A");
    wire::CatalogChange change;
    change.set_seen(catalog.revision());
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(lists::kViewPrefix + name);
    entry.set_value(list.SerializeAsString());
    entry.set_removed(removed);
    book.date_definitions(change, 1);
    book.keep_formers(change, catalog);
    book.add(catalog.apply(change, sealed), catalog);
  }

  void seal(std::int64_t version) {
    wire::Step step;
    step.set_version(version);
    step.set_sealed_at_ns(version);
    book.add(step);
    sealed = to_version(version);
  }

  wire::ListResult proposal(const std::string& name, std::int64_t version) const {
    wire::Result result;
    result.set_version(version);
    result.set_sealed_at_ns(version);
    result.set_follows(book.chain(name).last());
    return lists::pack(result, *book.definition(name));
  }

  void commit(const wire::ListResult& result) {
    wire::ListBatch batch;
    *batch.add_results() = result;
    book.add_batch(batch.SerializeAsString());
  }

  Version sealed;
  Catalog catalog;
  ListTable book;
};

TEST_F(Books, TakeAnEditOnlyOfTheLastResultAndWithinItsRun) {
  define("a");
  lists::EditBase base;
  int edits = 0;
  for (std::int64_t version = 100; version < 100 + 2 * lists::kRunSeconds; seal(++version)) {
    wire::ListResult whole = proposal("a", version);
    base.edit(whole);
    EXPECT_EQ(book.takes(whole), whole.edit().empty()) << "it is one or the other";
    wire::ListResult edit = whole;
    whole.clear_edit();
    edit.clear_packed();
    edit.set_edit("any");
    edit.set_base_check(book.chain("a").check());
    const bool starts_run = version == 100 || version == lists::start_of_run("a", version);
    EXPECT_EQ(book.takes(edit), !starts_run);
    edits += starts_run ? 0 : 1;
    edit.set_base_check(edit.base_check() + 1);
    EXPECT_FALSE(book.takes(edit));
    EXPECT_TRUE(book.takes(whole));
    commit(whole);
  }
  EXPECT_GE(edits, 2 * lists::kRunSeconds - 3);
}

TEST_F(Books, HaveNoNewsOfOtherEntriesOfTheCatalog) {
  const auto is_news = [&](const std::string& prefix) {
    wire::CatalogChange change;
    change.add_writes()->set_key(prefix + "a");
    const std::uint64_t before = book.revision();
    book.add(catalog.apply(change, {}), catalog);
    return book.revision() != before;
  };
  EXPECT_FALSE(is_news("book/"));
  EXPECT_TRUE(is_news(lists::kPlacePrefix));
  EXPECT_TRUE(is_news(lists::kJudgePrefix));
  define("a", 0, true);
  EXPECT_EQ(book.revision(), catalog.revision());
  EXPECT_EQ(ListTable(book.save(), catalog).revision(), catalog.revision());
}

TEST_F(Books, TakeOnlyTheFirstProposalOfTheSealedStepAndItsDefinition) {
  define("a");
  const wire::ListResult outdated = proposal("a", 101);
  define("a", 50);
  seal(101);
  EXPECT_FALSE(book.takes(outdated));
  EXPECT_FALSE(book.takes(proposal("a", 100)));
  EXPECT_FALSE(book.takes(proposal("a", 102)));
  wire::ListResult result = proposal("a", 101);
  result.set_sealed_at_ns(7);
  EXPECT_FALSE(book.takes(result));

  result = proposal("a", 101);
  EXPECT_TRUE(ListTable(book.save(), catalog).takes(result));
  commit(result);
  EXPECT_FALSE(book.takes(result));
  EXPECT_FALSE(ListTable(book.save(), catalog).takes(result));
}

TEST_F(Books, KeepEachReplacedDefinitionUntilItHasAnsweredItsVersions) {
  std::vector<wire::ListResult> owed;
  for (const int version : {101, 102, 103}) {
    define("a", 1);
    define("a", version);
    seal(version);
    owed.push_back(proposal("a", version));
  }
  define("a");
  for (wire::ListResult& result : owed) {
    book = ListTable(book.save(), catalog);
    result.set_follows(book.chain("a").last());
    EXPECT_FALSE(book.takes(proposal("a", result.version())));
    ASSERT_TRUE(book.takes(result));
    commit(result);
    wire::CatalogChange change;
    book.remove_spent_formers(change);
    book.add(catalog.apply(change, sealed), catalog);
    EXPECT_EQ(lists::find_formers(catalog, "a").size(), 103 - result.version());
  }
}

TEST_F(Books, ForgetTheReplacedDefinitionsOfADroppedView) {
  define("a");
  const wire::ListResult owed = proposal("a", 100);
  define("a", 50);
  ASSERT_TRUE(book.takes(owed));
  define("a", 0, true);
  define("a");
  EXPECT_FALSE(book.takes(owed));
}

TEST_F(Books, TakeNoResultForAVersionThatADropHasSettled) {
  define("a");
  commit(proposal("a", 100));
  seal(101);
  define("a", 0, true);
  ASSERT_EQ(book.settled_before("a", 1), 102);
  for (const std::uint32_t window : {0, 50}) {
    define("a", window);
    EXPECT_FALSE(book.takes(proposal("a", 101)));
    EXPECT_EQ(book.lag(), 0);
    EXPECT_EQ(book.settled_before("a", 1), 102);
  }
  seal(102);
  EXPECT_FALSE(book.takes(proposal("a", 101)));
  EXPECT_TRUE(book.takes(proposal("a", 102)));
}

TEST_F(Books, TakeNoResultFromBeforeAViewWasMade) {
  seal(101);
  define("a");
  EXPECT_FALSE(book.takes(proposal("a", 100)));
  EXPECT_TRUE(book.takes(proposal("a", 101)));
}

TEST_F(Books, LinkADefinitionToTheOneBeforeItEvenIfThatWasDropped) {
  define("a");
  const std::uint64_t first = book.definition("a")->definition();
  define("a", 0, true);
  book = ListTable(book.save(), catalog);
  define("a");
  EXPECT_EQ(ListTable(book.save(), catalog).linked_definition("a").value().replaces(), first);
}

TEST_F(Books, StayWithinTheirBudgetAndForgetOnlyDroppedViews) {
  const auto name_of = [](std::size_t i) { return fmt::format("{:0{}}", i, lists::kMaxNameBytes); };
  for (std::size_t i = 0; i < ListTable::kMaxChains + 5; ++i) {
    define(name_of(i));
    commit(proposal(name_of(i), 100));
    if (i >= lists::kMaxViews) define(name_of(i), 0, true);
  }
  EXPECT_LE(book.save().size(), ListTable::kMaxBytes);
  EXPECT_EQ(book.forgotten_until(), 100);
  for (const auto& [name, list] : book.definitions()) ASSERT_EQ(book.chain(name).last(), 100);
}

TEST_F(Books, SayWhichIdsAChangeWouldHaveThemForget) {
  wire::CatalogChange change;
  change.add_writes()->set_key(lists::kViewPrefix + "new");
  for (std::size_t i = 0; i < ListTable::kMaxChains; ++i) {
    ASSERT_EQ(book.highest_id_forgotten_by(change), 0);
    const std::string name = fmt::format("{:05}", i);
    define(name);
    wire::ListResult result = proposal(name, 100);
    result.set_next_group_id(50 + i);
    commit(result);
    define(name, 0, true);
  }
  EXPECT_EQ(book.highest_id_forgotten_by(change), 50);
  define("new");
  EXPECT_EQ(book.chain("00000").next_group_id(), 0);
  EXPECT_EQ(book.highest_id_forgotten_by(change), 51);
}

std::string gaps_of(const wire::Result& result) {
  std::string text;
  for (const wire::Gap& gap : result.gaps()) {
    text += fmt::format("{} {}-{}; ", gap.lost() ? "lost" : "absent", gap.after(), gap.until());
  }
  return text;
}

TEST_F(Books, KnowWhenAViewWasInForceWhateverResultsItHad) {
  const auto gaps_before = [this](std::int64_t version) {
    wire::Result result;
    result.set_view("a");
    result.set_version(version);
    result.set_follows(book.chain("a").last());
    ListTable(book.save(), catalog).explain(result, 1);
    return gaps_of(result);
  };
  define("a");
  seal(105);
  EXPECT_EQ(gaps_before(105), "absent 0-100; ");
  commit(proposal("a", 105));
  EXPECT_EQ(book.settled_before("a", 1), 0);
  seal(110);
  define("a", 0, true);
  EXPECT_EQ(book.settled_before("a", 1), 111);
  seal(120);
  define("a");
  seal(125);
  define("a", 0, true);
  define("a");
  seal(130);
  EXPECT_EQ(gaps_before(130), "absent 110-120; ");
  commit(proposal("a", 130));
  EXPECT_EQ(gaps_before(140), "");
}

TEST_F(Books, TellAViewOfTheMarketWhenAListHadItsName) {
  define("a");
  commit(proposal("a", 101));
  commit(proposal("a", 105));
  seal(110);
  define("a", 0, true);
  wire::Result first;
  first.set_view("a");
  first.set_version(121);
  first.set_step_s(1);
  first.add_gaps()->set_absent_view("a");
  first.mutable_gaps(0)->set_until(120);
  book.explain_former_life(first);
  EXPECT_EQ(gaps_of(first), "absent 0-100; lost 100-105; absent 110-120; ");
}

TEST_F(Books, HoldHistoryBackUntilANewDefinitionHasAResult) {
  define("a");
  EXPECT_EQ(book.lag(), lists::kOpenVersions);
  commit(proposal("a", 100));
  EXPECT_EQ(book.lag(), 0);
  seal(101);
  commit(proposal("a", 101));
  seal(102);
  EXPECT_EQ(book.lag(), 1);
  define("a", 50);
  EXPECT_EQ(book.lag(), lists::kOpenVersions);
}

TEST_F(Books, TellHowFarAllViewsHaveComeAndWhatOneHasJumpedOver) {
  EXPECT_EQ(book.reached(), 0);
  define("a");
  for (const int version : {101, 102, 103}) seal(version);
  commit(proposal("a", 101));
  EXPECT_EQ(std::pair(book.reached(), book.jumped()), std::pair(101L, 0L));
  commit(proposal("a", 103));
  book = ListTable(book.save(), catalog);
  EXPECT_EQ(std::pair(book.reached(), book.jumped()), std::pair(103L, 102L));
}

TEST_F(Books, TellOfAJumpToTheOldestOpenVersion) {
  define("a");
  define("b");
  commit(proposal("a", 100));
  commit(proposal("b", 100));
  for (std::int64_t i = 0; i < std::int64_t{lists::kOpenVersions}; ++i) seal(200 + i);
  commit(proposal("a", 200));
  EXPECT_EQ(book.jumped(), 0);
  seal(300);
  book = ListTable(book.save(), catalog);
  commit(proposal("b", 201));
  EXPECT_EQ(book.jumped(), 200);
}

TEST_F(Books, CallNoVersionThatADropHasSettledAJump) {
  define("a");
  commit(proposal("a", 100));
  seal(101);
  define("a", 0, true);
  define("a");
  seal(102);
  book = ListTable(book.save(), catalog);
  commit(proposal("a", 102));
  EXPECT_EQ(book.jumped(), 0);
}

TEST_F(Books, RefuseSettingsThatTakeTheNameOfAUsersView) {
  define("default@user:ann");
  EXPECT_THROW(book.require_fit(wire::default_settings()), Error);
}

TEST_F(Books, RefuseSettingsThatTakeAViewsStepsOrItsName) {
  define("long", 900);
  wire::Settings settings = wire::default_settings();
  EXPECT_THROW(book.require_fit(settings), Error);
  settings.set_list_reach(900);
  EXPECT_NO_THROW(book.require_fit(settings));
  settings.mutable_views(0)->set_name("long");
  EXPECT_THROW(book.require_fit(settings), Error);
}

}  // namespace
}  // namespace comove
