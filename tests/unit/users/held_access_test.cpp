#include "users/held_access.hpp"

#include <gtest/gtest.h>

#include "users/entries.hpp"

namespace comove::users {
namespace {

/// A restored catalog, which holds the token "desk". Each change is drawn up from the catalog as it
/// is then, and may be made later.
struct HeldToken : testing::Test {
  HeldToken() {
    make(creation());
    wire::CatalogChange hold;
    add_hold(hold, catalog, {}, {});
    make(hold);
    holder = held_tokens(catalog, {}).at(0);
  }

  wire::CatalogChange creation() const {
    wire::CatalogChange change;
    add_token(change, {.name = "token:desk", .token = "desk"}, catalog);
    return change;
  }

  wire::CatalogChange reinstatement() const {
    wire::CatalogChange change;
    reinstate(change, holder, catalog);
    return change;
  }

  wire::CatalogChange revocation() const {
    wire::CatalogChange change;
    revoke_token(change, holder);
    return change;
  }

  bool make(const wire::CatalogChange& change) {
    return catalog.apply(change, {}).outcomes(0).verdict() == wire::CatalogOutcome::MADE;
  }

  Catalog catalog;
  Caller holder;
};

TEST_F(HeldToken, IsEndedByARevocationThatItsReinstatementOvertakes) {
  const wire::CatalogChange slow = revocation();
  ASSERT_TRUE(make(reinstatement()));
  ASSERT_TRUE(make(slow));
  EXPECT_TRUE(has_ended(holder, catalog));
}

TEST_F(HeldToken, IsNotBroughtBackByAReinstatementThatItsRevocationOvertakes) {
  const wire::CatalogChange slow = reinstatement();
  ASSERT_TRUE(make(revocation()));
  EXPECT_FALSE(make(slow));
  EXPECT_TRUE(has_ended(holder, catalog));
  EXPECT_TRUE(held_tokens(catalog, {}).empty());
}

TEST_F(HeldToken, NorOnceANewTokenHasItsName) {
  const wire::CatalogChange slow = reinstatement();
  ASSERT_TRUE(make(revocation()));
  ASSERT_TRUE(make(creation()));
  EXPECT_FALSE(make(slow));
  EXPECT_TRUE(has_ended(holder, catalog));
}

}  // namespace
}  // namespace comove::users
