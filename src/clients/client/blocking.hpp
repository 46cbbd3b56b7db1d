#pragma once

#include <functional>

#include "client/archive.hpp"
#include "cluster/cluster.hpp"
#include "system/system_env.hpp"

/// Calls for programs that have nothing else to do meanwhile. They throw Error.
namespace comove {

/// Runs `env` until the archive query that `start` begins is done.
void await_query(SystemEnv& env, const std::function<Handle(Archive::Done)>& start);

wire::Summary read_summary(SystemEnv& env, Archive& archive, bool last_prices = false,
                           std::string_view line = {});

/// Has the log record `settings`, and returns where it stood then: they apply from the version
/// after. Needs the node token, if the cluster has one.
wire::Head change_settings(SystemEnv& env, const Cluster& cluster, const wire::Settings& settings);

}  // namespace comove
