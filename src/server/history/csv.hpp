#pragma once

#include <span>
#include <string>
#include <string_view>

#include "comove/result.pb.h"
#include "events/lineage.hpp"
#include "history/names.hpp"

namespace comove::history {

/// A byte-order mark, without which Excel misreads names; a header; and a row for each member of
/// each group. No `since` is before `first`.
std::string results_csv(std::span<const wire::Result> results, const Names& names,
                        Version first = {});

/// Such as "100-159 no quotes, 161 not yet". It is short, since proxies bound the head of an
/// answer.
std::string gaps_text(std::span<const events::Gap> gaps);

}  // namespace comove::history
