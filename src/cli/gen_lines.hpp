#pragma once

#include "cli/send.hpp"
#include "generator/generator.hpp"

namespace comove::cli {

/// Sends a market as producers would that relay an exchange: each line passes quotes on as they
/// reach it, knows nothing of those to come, and so vouches for no time. It sends the part that
/// `options` names, or else every line of the market, and leaves out quotes until it may begin.
/// It ends and throws as send_to_cluster does, and prints the totals of each line.
void send_lines(const SendFlags& flags, const Cluster& cluster, const generator::Options& options,
                const feeding::MarketStart& market);

}  // namespace comove::cli
