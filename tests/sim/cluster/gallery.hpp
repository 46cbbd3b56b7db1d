#pragma once

#include "roles/publisher/audience.hpp"
#include "roles/publisher/publisher.hpp"

namespace comove::sim {

/// Stands in for a publisher's threads: it serves all screens as soon as a bulletin is issued.
class Gallery {
 public:
  Gallery(Env& env, Publisher& publisher)
      : env_(env),
        board_(publisher.outlook().board()),
        audience_(board_->newest()),
        following_(publisher.follow([this] {
          audience_.take(board_->newest(), env_.now());
          while (serves && audience_.serve_next()) {
          }
        })) {}

  publisher::Audience& audience() { return audience_; }

  std::optional<publisher::Outgoing> next(publisher::Subscription& subscription) const {
    return subscription.next(audience_.bulletin(), env_.now());
  }

  /// Clear it to serve them by hand.
  bool serves = true;

 private:
  Env& env_;
  std::shared_ptr<const publisher::BulletinBoard> board_;
  publisher::Audience audience_;
  Handle following_;
};

}  // namespace comove::sim
