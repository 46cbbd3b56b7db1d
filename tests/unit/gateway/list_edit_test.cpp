#include "catalog/list_edit.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace comove::lists {
namespace {

/// A view's results over two runs, as its judge drafts them. Each has a few new bytes.
std::vector<wire::ListResult> draft_results(std::uint64_t seed) {
  Random random(seed);
  std::string packed(1500, '\0');
  for (char& byte : packed) byte = static_cast<char>(random.below(256));
  const std::int64_t first = start_of_run("view", 1000);
  std::vector<wire::ListResult> drafts(2 * kRunSeconds);
  EditBase base;
  for (std::int64_t version = first; wire::ListResult & draft : drafts) {
    packed.replace(random.below(packed.size()), 3, std::to_string(random.below(100'000)));
    draft.set_view("view");
    draft.set_follows(version - 1);
    draft.set_version(version++);
    draft.set_packed(packed);
    base.edit(draft);
  }
  return drafts;
}

wire::ListResult as_stored(wire::ListResult draft) {
  if (!draft.edit().empty()) draft.clear_packed();
  return draft;
}

TEST(ListEdits, AreSmallAndGiveTheResultsBackFromTheStartOfTheirRun) {
  EditBase base;
  for (const wire::ListResult& draft : draft_results(1)) {
    const bool starts_run = draft.version() == start_of_run("view", draft.version());
    EXPECT_EQ(draft.edit().empty(), starts_run);
    EXPECT_LT(draft.edit().size(), 60);
    if (starts_run) base = {};
    wire::ListResult stored = as_stored(draft);
    ASSERT_TRUE(base.expand(stored));
    EXPECT_EQ(stored.packed(), draft.packed());
    EXPECT_EQ(stored.edit(), "");
  }
}

TEST(ListEdits, GiveNothingFromAnotherBase) {
  const std::vector<wire::ListResult> drafts = draft_results(1);
  for (EditBase base : {EditBase(), EditBase(drafts[0]), EditBase(draft_results(2)[1])}) {
    const std::int64_t version = base.version();
    wire::ListResult stored = as_stored(drafts[2]);
    EXPECT_FALSE(base.expand(stored));
    EXPECT_EQ(stored.packed(), "");
    EXPECT_EQ(base.version(), version);
  }
}

TEST(ListEdits, GiveNothingWrongIfDamaged) {
  const std::vector<wire::ListResult> drafts = draft_results(1);
  for (std::size_t bit = 0; bit < 8 * drafts[1].edit().size(); ++bit) {
    wire::ListResult stored = as_stored(drafts[1]);
    char& byte = (*stored.mutable_edit())[bit / 8];
    byte = static_cast<char>(byte ^ (1 << bit % 8));
    const bool is_read = EditBase(drafts[0]).expand(stored);
    EXPECT_EQ(stored.packed(), is_read ? drafts[1].packed() : "");
  }
}

}  // namespace
}  // namespace comove::lists
