#include "users/held_access.hpp"

#include <gtest/gtest.h>

#include "catalog/active_format.hpp"
#include "catalog/book_entry.hpp"
#include "catalog/machine_keys.hpp"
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
    return catalog.apply(change, {}).outcome().verdict() == wire::CatalogOutcome::MADE;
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

TEST_F(HeldToken, HasSessionsThatAreRevokedOnlyOnceItIs) {
  Caller session = holder;
  session.session = "before the backup";
  session.revision = 1;
  Caller lost = session;
  lost.token_key = token_key("made after the backup");
  lost.revision = catalog.revision();
  EXPECT_TRUE(has_ended(session, catalog) && has_ended(lost, catalog));
  EXPECT_FALSE(was_revoked(session, catalog));

  ASSERT_TRUE(make(revocation()));
  EXPECT_TRUE(was_revoked(session, catalog));
  EXPECT_FALSE(was_revoked(lost, catalog));
}

TEST_F(HeldToken, NorOnceANewTokenHasItsName) {
  const wire::CatalogChange slow = reinstatement();
  ASSERT_TRUE(make(revocation()));
  ASSERT_TRUE(make(creation()));
  EXPECT_FALSE(make(slow));
  EXPECT_TRUE(has_ended(holder, catalog));
}

struct Restored : testing::Test {
  void put(const std::string& key, const google::protobuf::MessageLite& value) {
    wire::CatalogChange change;
    change.add_writes()->set_key(key);
    change.mutable_writes(0)->set_value(value.SerializeAsString());
    make(change);
  }

  void make(const wire::CatalogChange& change) {
    Catalog::validate(change);
    ASSERT_EQ(catalog.apply(change, {}).outcome().verdict(), wire::CatalogOutcome::MADE);
  }

  void hold(Spared spared = {}) {
    for (bool is_last = false; !is_last;) {
      wire::CatalogChange change;
      is_last = add_hold(change, catalog, {}, {}, spared);
      make(change);
    }
  }

  void reinstate_all(KeyKind kind) {
    for (const HeldPart& held : held_parts(catalog, kind)) {
      wire::CatalogChange change;
      reinstate(change, held, catalog);
      make(change);
    }
  }

  template <typename Value>
  Value get(const std::string& key) const {
    Value value;
    value.ParseFromString(catalog.find(key)->value());
    return value;
  }

  Catalog catalog;
};

TEST_F(Restored, HoldsTheSharesOfEveryBookInARevisionOfItsOwn) {
  wire::Book shared;
  shared.add_shares("user:bob");
  for (int each = 0; each < 300; ++each) put("book/" + std::to_string(each), shared);
  hold();
  const std::vector<HeldPart> held = held_parts(catalog, KeyKind::kBook);
  ASSERT_EQ(held.size(), 300);
  for (const HeldPart& part : held) {
    EXPECT_EQ(part.shares, std::vector<std::string>{"user:bob"});
    EXPECT_TRUE(get<wire::Book>("book/" + part.id).shares().empty());
  }
  const std::uint64_t held_in = catalog.find("book/0")->revision();
  reinstate_all(KeyKind::kBook);
  const auto book = get<wire::Book>("book/0");
  EXPECT_EQ(book.shares_size(), 1);
  ASSERT_EQ(book.number(), 2);
  EXPECT_EQ(book.earlier(0).replaced_in(), held_in);
  EXPECT_TRUE(held_parts(catalog, KeyKind::kBook).empty());
}

TEST_F(Restored, DatesABooksReinstatedShareAnew) {
  wire::CatalogChange raise;
  raise.add_writes()->set_key(std::string{kFormatKey});
  raise.mutable_writes(0)->set_value("8");
  catalog.apply(raise, {});
  wire::Book shared;
  shared.add_shares("user:bob");
  shared.add_shared_after(100);
  put("book/alpha", shared);
  hold();
  wire::CatalogChange change;
  reinstate(change, held_parts(catalog, KeyKind::kBook).at(0), catalog);
  catalog.apply(change, to_version(200));
  auto book = get<wire::Book>("book/alpha");
  risk::settle_shares(*catalog.find("book/alpha"), book);
  EXPECT_EQ(risk::date_of_share(book, 0), 200);
}

TEST_F(Restored, HoldsDestinationsAndDropsMachines) {
  wire::Destination pager;
  pager.set_url("http://localhost/page");
  put("destination/pager", pager);
  put(machines::kAssignmentKey, pager);
  hold({.access = true, .destinations = true});
  EXPECT_EQ(catalog.find(machines::kAssignmentKey), nullptr);
  EXPECT_EQ(get<wire::Destination>("destination/pager").url(), pager.url());
  hold({.access = true});
  EXPECT_EQ(get<wire::Destination>("destination/pager").url(), "");
  reinstate_all(KeyKind::kDestination);
  EXPECT_EQ(get<wire::Destination>("destination/pager").url(), pager.url());
}

TEST_F(Restored, KnowsWhatToDoWithEveryKind) {
  for (const KeyRules& rules : key_rules()) put(prefix_of(rules.kind), wire::Book{});
  hold();
  for (const KeyRules& rules : key_rules()) {
    const bool goes = rules.on_restore == OnRestore::kDrop || rules.kind == KeyKind::kToken;
    EXPECT_EQ(catalog.find(rules.prefix) == nullptr, goes) << rules.prefix;
    if (rules.on_restore != OnRestore::kHold) continue;
    EXPECT_NE(rules_of(kHeldPrefix + prefix_of(rules.kind)), nullptr) << rules.prefix;
  }
}

}  // namespace
}  // namespace comove::users
