// List views as the catalog holds them, and their results as the log does.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "catalog/catalog.hpp"
#include "comove/list_view.pb.h"
#include "wire/frame.hpp"

namespace comove::lists {

/// The catalog's keys are these and a name.
inline const std::string kViewPrefix = prefix_of(KeyKind::kView);
inline const std::string kPlacePrefix = prefix_of(KeyKind::kPlace);
inline const std::string kJudgePrefix = prefix_of(KeyKind::kJudge);
inline const std::string kRatePrefix = prefix_of(KeyKind::kViewRate);
inline const std::string kFencePrefix = prefix_of(KeyKind::kViewFence);
/// A replaced definition, while versions await its results. The key ends with the last of them.
inline const std::string kFormerPrefix = prefix_of(KeyKind::kFormerView);
/// The shares that a restore holds. They lapse once the view is written.
inline const std::string kHeldSharesPrefix = prefix_of(KeyKind::kHeldView);

inline constexpr std::size_t kMaxViews = 8192;
inline constexpr std::size_t kMaxSymbols = 10'000;
/// A name is any text to the cluster, so it may hold its owner's too.
inline constexpr std::size_t kMaxNameBytes = 160;
inline constexpr std::size_t kMaxPackedBytes = 256 << 10;
/// An arena of this size, on the stack, holds nearly any result.
inline constexpr std::size_t kArenaBytes = 96 << 10;
/// Only this many of the newest versions can get results, so a search of the log has an end.
inline constexpr std::size_t kOpenVersions = 32;

/// The cluster knows a user's list view by its id, which is its name, this mark and its owner.
inline constexpr char kOwnerMark = '@';
inline std::string_view name_of(std::string_view id) { return id.substr(0, id.find(kOwnerMark)); }

using Definition = std::shared_ptr<const wire::ListView>;

/// Ends a `shared_after` in which each date is the version that was sealed as its share was logged,
/// or 0 for a share that this entry gives. The mark is one more element, so it stays with the
/// dates.
void mark_dates_exact(wire::ListView& list);

/// The entry's view, with its `definition` set. Null for no entry, or one that holds no such view.
Definition definition_in(const wire::CatalogEntry* entry);

inline Definition find_view(const Catalog& catalog, std::string_view name) {
  return definition_in(catalog.find(kViewPrefix + std::string(name)));
}

/// A view's replaced definitions, each by the last version that it answers.
using Formers = std::map<std::int64_t, Definition>;

std::string former_key(std::string_view view, std::int64_t until);
std::string view_of_former(std::string_view key);
Formers find_formers(const Catalog& catalog, std::string_view view);

inline bool is_too_new(const wire::ListView& list, std::int64_t version) {
  return version < (list.answers_from() != 0 ? list.answers_from() : list.defined_after() + 1);
}

/// The definition that answers a version. Null if none of these does.
Definition definition_for(std::int64_t version, const Definition& present, const Formers& formers);

/// The processor time that a judge has for one version of its list views. Every result is due
/// within a fraction of a second, however long the step, and the whole market's views need time
/// too.
inline double time_for_a_version_us(const wire::ListJudge& judge) {
  return 400'000.0 * std::max(judge.cores(), 1U);
}

/// A hash that no release changes, since the log's layout depends on it.
std::uint64_t stable_hash(std::string_view text, std::uint64_t seed = 0);

/// The view with what it leaves to the cluster filled in.
wire::View resolve(wire::View view, const wire::Settings& settings);

inline wire::View resolve(const wire::ListView& list, const wire::Settings& settings) {
  return resolve(list.view(), settings);
}

/// `whole` has been named, and its symbols are all in the list.
wire::ListResult pack(const wire::Result& whole, const wire::ListView& list);

/// The places in a list of the members of a result's groups, and of its lapsed ones.
struct Positions {
  std::span<const std::vector<std::uint32_t>> groups;
  std::span<const std::vector<std::uint32_t>> lapsed;
};

/// The same, with no copy and no search for those members. `whole` is changed only meanwhile.
wire::ListResult pack(wire::Result& whole, const wire::ListView& list, const Positions& known);

/// Throws Error if `stored` is no result of that definition.
wire::Result unpack(const wire::ListResult& stored, const wire::ListView& list,
                    std::int64_t decided_at_ns);
/// The same, inside `packed`, which may be on an arena.
wire::Result& unpack(const wire::ListResult& stored, const wire::ListView& list,
                     std::int64_t decided_at_ns, wire::PackedResult& packed);

wire::Frame encode(const wire::ListMessage& inner);

/// Throws Error for any other message.
wire::ListMessage list_message(const wire::Message& message);
/// The same. Committed results take the memory of those that `inner` had.
void read_into(wire::ListMessage& inner, const wire::Message& message);

}  // namespace comove::lists
