// Three quarters of a list view's result are as in the one before, so most are stored and sent as
// edits. See journal/results-as-edits.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "comove/list_view.pb.h"

namespace comove::lists {

inline constexpr std::uint32_t kFirstFormatWithEdits = 7;

/// A view's versions fall into *runs* of this many seconds, and its first result in each is whole.
inline constexpr std::int64_t kRunSeconds = 8;

/// Whoever has a view's results from this version on can read that of `version`. Views start their
/// runs at different times.
std::int64_t start_of_run(std::string_view view, std::int64_t version);

/// Whether the result lies in one run with the one that it follows.
bool may_be_edit(const wire::ListResult& result);

/// The `packed` of the last result that one has of a view.
class EditBase {
 public:
  EditBase() = default;
  /// `whole` has its `packed`.
  explicit EditBase(const wire::ListResult& whole) { keep(whole); }

  /// Gives a draft its `check`, and beside its `packed` an `edit` if it may be one. It is the base
  /// from then on.
  void edit(wire::ListResult& draft);

  /// Gives a result its `packed` in place of any `edit`, and it is the base from then on. Returns
  /// false, and changes nothing, if it has neither, or edits other bytes than these.
  bool expand(wire::ListResult& stored);

  /// 0 until it has a result.
  std::int64_t version() const { return version_; }

 private:
  void keep(const wire::ListResult& whole);

  std::int64_t version_ = 0;
  std::uint64_t definition_ = 0;
  std::uint32_t check_ = 0;
  std::string packed_;
};

}  // namespace comove::lists
