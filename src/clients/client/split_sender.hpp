#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "client/leader_link.hpp"

namespace comove {

/// Announces splits to one log, in order, and again to each new leader until they are answered.
class SplitSender {
 public:
  /// There must be a split. `on_done` comes once all are answered, or the gateways deny the caller.
  SplitSender(Env& env, const Cluster& log, std::vector<wire::Split> splits,
              std::function<void()> on_done);

  const std::vector<wire::SplitReceipt>& receipts() const { return receipts_; }
  /// Why there are no more.
  const std::string& trouble() const { return trouble_; }

 private:
  void send_next(LeaderLink::Way way);
  void receive(LeaderLink::Way way, const wire::FeedMessage& message);
  void lose(const std::string& reason, bool denied);

  std::vector<wire::Split> splits_;
  std::function<void()> on_done_;
  std::vector<wire::SplitReceipt> receipts_;
  std::string trouble_ = "no gateway has answered";
  LeaderLink link_;
};

/// The same for a caller that can wait. Throws Error if they are not all answered in time.
std::vector<wire::SplitReceipt> announce_splits(const Cluster& log, std::vector<wire::Split> splits,
                                                Duration patience = 30s);

}  // namespace comove
