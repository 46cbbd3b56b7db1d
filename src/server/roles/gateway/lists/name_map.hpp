#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <functional>
#include <string_view>

namespace comove {

/// A view's name, which nearly always lies in the table that it is a key of.
class InlineName {
 public:
  explicit InlineName(std::string_view name) : letters_(name.begin(), name.end()) {}
  // NOLINTNEXTLINE(*-explicit-constructor, *-explicit-conversions)
  operator std::string_view() const { return {letters_.data(), letters_.size()}; }

  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  struct Equal : std::equal_to<std::string_view> {  // NOLINT(modernize-use-transparent-functors)
    using is_transparent = void;
  };

 private:
  absl::InlinedVector<char, 48> letters_;
};

/// For what each result of a list view is looked up in. A second has passed since the last, so each
/// pointer that is followed misses the caches, and this follows none. Nothing may depend on its
/// order.
template <class Value>
using NameMap = absl::flat_hash_map<InlineName, Value, InlineName::Hash, InlineName::Equal>;

}  // namespace comove
