#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/time.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// Throws an Error that names them if one of the views has jumped over any of the versions from
/// `first` to `last`, which its results must have reached. Reads each of those results, and tells
/// `on_gap` of the stretches that they give a cause for.
void require_no_jump(const Cluster& cluster, std::span<const std::string> views, Version first,
                     Version last,
                     const std::function<void(Version after, Version until)>& on_gap = {});

}  // namespace comove
