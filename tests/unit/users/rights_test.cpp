#include "users/rights.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

namespace comove::users {
namespace {

Caller trader(const std::string& name, const std::string& team) {
  return {.name = "user:" + name, .teams = {team}, .rights = {Right::kRead, Right::kCreate}};
}

TEST(Rights, WhatAUserMakesIsPrivateUntilItIsShared) {
  const Caller bob = trader("bob", "banks");
  const auto bob_may = [&](const std::vector<std::string>& shares) {
    const Thing view{Thing::Kind::kView, "user:ann", shares};
    EXPECT_TRUE(may(trader("ann", "energy"), Action::kManage, view));
    return std::pair(may(bob, Action::kRead, view), may(bob, Action::kManage, view));
  };
  EXPECT_EQ(bob_may({}), std::pair(false, false));
  EXPECT_EQ(bob_may({"user:bo", "team:bob", "user:banks", "token:bob"}), std::pair(false, false));
  for (const std::string whom : {"user:bob", "team:banks", "everyone"}) {
    EXPECT_EQ(bob_may({whom}), std::pair(true, false)) << whom;
    EXPECT_EQ(bob_may({"manage:" + whom}), std::pair(true, true)) << whom;
  }
  EXPECT_FALSE(may({}, Action::kRead, {Thing::Kind::kView, "", {"everyone"}}));
}

TEST(Rights, ReadingAllBooksOpensNoViewAndChangesNothing) {
  Caller risk = trader("rita", "risk");
  risk.rights.insert(Right::kReadAllBooks);
  EXPECT_TRUE(may(risk, Action::kRead, {Thing::Kind::kBook, "user:ann"}));
  EXPECT_FALSE(may(risk, Action::kManage, {Thing::Kind::kBook, "user:ann"}));
  EXPECT_FALSE(may(risk, Action::kRead, {Thing::Kind::kView, "user:ann"}));
}

TEST(Rights, InDoubtOnlyTheWholeMarketIsServed) {
  Caller ann = trader("ann", "energy");
  ann.is_in_doubt = true;
  EXPECT_TRUE(may(ann, Action::kRead));
  EXPECT_FALSE(may(ann, Action::kRead, {Thing::Kind::kView, "user:ann"}));
  EXPECT_FALSE(may(ann, Action::kCreate));
}

TEST(Rights, AShareNamesSomeone) {
  for (const char* share :
       {"ann", "user:", "manage:", "file:view", "team:a\nb", "user: bob", "user:bob ",
        "user:bob, team:risk", "user:ann,bob", "team:a,everyone"}) {
    EXPECT_THROW(require_share(share), Error) << share;
  }
  EXPECT_NO_THROW(require_share("manage:team:Équipe 1"));
  EXPECT_NO_THROW(require_share("team:CN=Oil, OU=not everyone"));
}

TEST(Rights, SeveralSharesAreNotTakenForOne) {
  for (const char* share :
       {"user:bob, team:risk", "team:a manage:team:b", "user:a,b", "user: a", "team:a,everyone"}) {
    EXPECT_THROW(require_share(share), Error) << share;
  }
  EXPECT_NO_THROW(require_share("team:CN=Risk, OU=London"));
}

TEST(Rights, ManagingAllViewsNeedsTheRightToCreate) {
  Caller admin = trader("ada", "it");
  admin.rights.insert(Right::kManageAllViews);
  EXPECT_TRUE(may(admin, Action::kRead, {Thing::Kind::kView, "user:ann"}));
  admin.rights.erase(Right::kCreate);
  EXPECT_FALSE(may(admin, Action::kRead, {Thing::Kind::kView, "user:ann"}));
}

TEST(Tickets, OnlyThisClustersNodesCanMakeOne) {
  const Cluster cluster{.credentials = {.authority = "a", .node_token = "n", .view_token = "v"}};
  Cluster reader = cluster;
  reader.credentials.node_token.clear();
  Caller ann = trader("ann", "energy");
  ann.session = "1";
  const auto verdict = [&](const std::string& ticket) {
    const Catalog catalog;
    return Keyring(cluster).identify(ticket, &catalog, {}).verdict;
  };
  EXPECT_EQ(verdict(Keyring(cluster).ticket(ann)), Verdict::kValid);
  EXPECT_EQ(verdict(Keyring(reader).ticket(ann)), Verdict::kUnknown);
  EXPECT_EQ(verdict(Keyring(cluster).seal("sign-on", grant_of(ann))), Verdict::kUnknown);
  EXPECT_EQ(verdict(""), Verdict::kUnknown);
}

TEST(Tickets, ManyUsersSignOutsLeaveRoomToRevoke) {
  Catalog catalog;
  for (std::size_t i = 0; i < 20 * kMaxSignOuts; ++i) {
    Caller user = trader(fmt::format("{:080}", i % 2000), "energy");
    user.session = fmt::format("{:080}", i);
    wire::CatalogChange change;
    change.set_seen(catalog.revision());
    end_session(change, user, catalog, {});
    catalog.apply(change, {});
    ASSERT_TRUE(has_ended(user, catalog));
  }
  wire::CatalogChange revocation;
  end_sessions(revocation, "user:ann", {});
  EXPECT_TRUE(catalog.has_room_for(revocation));
}

TEST(Tickets, EndlessSignOutsEndAllOfThatUsersSessionsAndTakeNoMoreRoom) {
  Catalog catalog;
  Caller ann = trader("ann", "energy");
  for (std::size_t i = 0; i < kMaxSignOuts + 10; ++i) {
    ann.session = std::to_string(i);
    wire::CatalogChange change;
    change.set_seen(catalog.revision());
    end_session(change, ann, catalog, {});
    catalog.apply(change, {});
    ASSERT_TRUE(has_ended(ann, catalog));
  }
  EXPECT_EQ(std::ranges::distance(catalog.starting_with(kEndedPrefix)), kMaxSignOuts + 1);
  ann.session = "later";
  ann.since = to_time(1);
  ann.revision = catalog.revision();
  EXPECT_FALSE(has_ended(ann, catalog));
}

}  // namespace
}  // namespace comove::users
