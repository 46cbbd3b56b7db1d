#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/cluster.hpp"

/// The cluster file's keys, listed once for its reader and its writer.
namespace comove::file_keys {

struct Setting {
  std::string_view key;
  std::uint32_t (wire::Settings::*get)() const;
  void (wire::Settings::*set)(std::uint32_t);
};

/// The settings that are whole numbers.
inline constexpr std::array kSettings{
    Setting{"step", &wire::Settings::step_s, &wire::Settings::set_step_s},
    Setting{"window", &wire::Settings::window, &wire::Settings::set_window},
    Setting{"min_moves", &wire::Settings::min_moves, &wire::Settings::set_min_moves},
    Setting{"max_gap", &wire::Settings::max_gap, &wire::Settings::set_max_gap},
    Setting{"groups", &wire::Settings::groups, &wire::Settings::set_groups},
    Setting{"min_size", &wire::Settings::min_size, &wire::Settings::set_min_size},
    Setting{"grace_ms", &wire::Settings::grace_ms, &wire::Settings::set_grace_ms},
    Setting{"max_wait_ms", &wire::Settings::max_wait_ms, &wire::Settings::set_max_wait_ms},
    Setting{"list_reach", &wire::Settings::list_reach, &wire::Settings::set_list_reach},
};

/// Calls visit(key, field, low, high) for each field of Tuning. Durations are in milliseconds.
void for_each_tuning(auto& tuning, auto&& visit) {
  visit("stripes", tuning.stripes, 1, kMaxStripes);
  visit("stripe_cores", tuning.stripe_cores, 1, kMaxStripeCores);
  visit("fan_out", tuning.fan_out, 2, kMaxFanOut);
  visit("search_budget_ms", tuning.search_budget, 0, 60'000);
  visit("report_wait_ms", tuning.report_wait, 0, 60'000);
  visit("search_duty", tuning.search_duty, 0, 1);
  visit("election_timeout_ms", tuning.election_timeout, 20, 60'000);
  visit("retention_quote_bytes", tuning.retention_quote_bytes, 0, INT64_MAX);
  visit("retention_quote_days", tuning.retention_quote_days, 0, 36'500);
  visit("retention_bytes", tuning.retention_bytes, 0, INT64_MAX);
  visit("retention_days", tuning.retention_days, 0, 36'500);
}

struct Credential {
  std::string_view key;
  /// Where save_cluster() puts it.
  std::string_view file;
  std::string Credentials::*text;
  bool secret;
  /// Where its path is kept, if a renewed file counts at once.
  std::string Credentials::*source = nullptr;
};

inline constexpr std::array kCredentials{
    Credential{"authority", "credentials/authority.pem", &Credentials::authority, false,
               &Credentials::authority_file},
    Credential{"certificate", "credentials/node.pem", &Credentials::certificate, false,
               &Credentials::certificate_file},
    Credential{"private_key", "credentials/node.key", &Credentials::private_key, true,
               &Credentials::private_key_file},
    Credential{"node_token", "credentials/node.token", &Credentials::node_token, true},
    Credential{"feed_token", "credentials/feed.token", &Credentials::feed_token, true},
    Credential{"view_token", "credentials/view.token", &Credentials::view_token, true},
};

inline constexpr std::string_view kNamesFile = "names.csv";

}  // namespace comove::file_keys
