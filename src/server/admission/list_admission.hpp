// Decides whether a list view may be created, changed or dropped.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "admission/census.hpp"
#include "base/time.hpp"
#include "catalog/list_view.hpp"

namespace comove::lists {

/// The catalog that admit() is given must follow these.
inline const std::vector<std::string> kAdmissionPrefixes{kViewPrefix, kJudgePrefix, kRatePrefix,
                                                         kFencePrefix, kHeldSharesPrefix};

struct Refusal {
  enum class Kind {
    kInvalid,   ///< 400.
    kTooLarge,  ///< 413.
    kNoRoom,    ///< 429, until views are dropped or judges added.
    kTooOften,  ///< 429, for a moment.
  };

  Kind kind = Kind::kInvalid;
  std::string limit;   ///< Its name, such as "symbols" or "owner_cost". Empty for kInvalid.
  std::string reason;  ///< Fit for a user, with the remedy.
};

/// The change that makes `wanted` the view of its name, or why not. Only its `view`, `symbols` (in
/// any order), `owner` and `shares` count. The change has no writes if the view is so already.
///
/// Its conditions are that this view and the room are as in `catalog`, so on a CONFLICT decide
/// again. Once it is made, its first result is at latest that of the step after the entry's
/// `sealed`. An empty owner, as in an open cluster, is bound only by the cluster's room. A
/// `census` that is kept from call to call saves time.
std::variant<wire::CatalogChange, Refusal> admit(wire::ListView wanted, const Catalog& catalog,
                                                 const wire::Settings& settings, UnixNanos now,
                                                 Census* census = nullptr);

/// For the leader, whose catalog is never behind: lifts a change's condition on the room if the
/// view still passes the limits. So changes of different views do not conflict. `time_ns` is set.
void admit_again(wire::CatalogChange& change, const Catalog& catalog,
                 const wire::Settings& settings, Census& census);

/// The change that drops the view, on condition that it is as in `catalog`.
wire::CatalogChange drop(const std::string& name, const Catalog& catalog);

/// Makes the change void if another request for that view is made first, even one that changes
/// nothing or that is undone again. So a change that is held up on its way cannot undo a later one.
void fence(wire::CatalogChange& change, const std::string& name, const Catalog& catalog,
           const wire::Settings& settings);

/// Whether the change was fenced under other settings than these, and so has to be decided again.
bool is_outdated(const wire::CatalogChange& change, const wire::Settings& settings);

/// Throws Error if the views would outgrow the judges under the `wanted` settings. Those that make
/// them no dearer pass, also while the cluster is short of judges.
void require_room(const Catalog& catalog, const wire::Settings& present,
                  const wire::Settings& wanted);

}  // namespace comove::lists
