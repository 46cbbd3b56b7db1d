#include "client/split_sender.hpp"

#include <utility>

#include "base/error.hpp"
#include "system/system_env.hpp"

namespace comove {

SplitSender::SplitSender(Env& env, const Cluster& log, std::vector<wire::Split> splits,
                         std::function<void()> on_done)
    : splits_(std::move(splits)),
      on_done_(std::move(on_done)),
      link_(env, log, "split",
            {.on_way = [this](LeaderLink::Way way, const wire::Leadership&) { send_next(way); },
             .on_message = std::bind_front(&SplitSender::receive, this),
             .on_lost = std::bind_front(&SplitSender::lose, this)}) {}

void SplitSender::send_next(LeaderLink::Way way) {
  if (receipts_.size() == splits_.size()) return;
  wire::Message message;
  *message.mutable_feed()->mutable_split() = splits_[receipts_.size()];
  link_.link(way).send(message);
}

void SplitSender::receive(LeaderLink::Way way, const wire::FeedMessage& message) {
  if (message.has_notice()) trouble_ = message.notice().text();
  if (!message.has_split_receipt() || receipts_.size() == splits_.size()) return;
  const wire::SplitReceipt& receipt = message.split_receipt();
  if (receipt.split().SerializeAsString() != splits_[receipts_.size()].SerializeAsString()) return;
  receipts_.push_back(receipt);
  if (receipts_.size() == splits_.size()) return on_done_();
  send_next(way);
}

void SplitSender::lose(const std::string& reason, bool denied) {
  trouble_ = reason;
  if (denied) on_done_();
}

std::vector<wire::SplitReceipt> announce_splits(const Cluster& log, std::vector<wire::Split> splits,
                                                Duration patience) {
  const std::size_t size = splits.size();
  SystemEnv env{log.credentials};
  const SplitSender sender{env, log, std::move(splits), [&] { env.stop(); }};
  std::size_t answered = 0;
  const Handle watch = env.every(patience, [&] {
    if (std::exchange(answered, sender.receipts().size()) == sender.receipts().size()) env.stop();
  });
  env.run();
  if (sender.receipts().size() < size) {
    throw Error("no gateway has confirmed the split ({}); it is safe to try again",
                sender.trouble());
  }
  return sender.receipts();
}

}  // namespace comove
