#include "history/shared_answers.hpp"

#include <algorithm>
#include <utility>

namespace comove::history {
namespace {

std::size_t size_of(const Answer& answer) { return answer.text.size() + answer.gzipped.size(); }

}  // namespace

Reply SharedAnswers::join(const std::string& key, Reply reply) {
  expire();
  const auto [found, is_new] = entries_.try_emplace(key);
  if (is_new) found->second = std::make_shared<Entry>(Entry{key});
  const std::shared_ptr<Entry> entry = found->second;
  entry->answer ? reply(*entry->answer) : entry->waiting.push_back(std::move(reply));
  if (!is_new) return {};
  return {[this, entry](const Answer& answer) { settle(entry, answer); },
          [entry] {
            return std::ranges::any_of(entry->waiting,
                                       [](const Reply& each) { return each.is_wanted(); });
          }};
}

void SharedAnswers::clear() {
  entries_.clear();
  kept_.clear();
  kept_bytes_ = 0;
}

void SharedAnswers::settle(const std::shared_ptr<Entry>& entry, const Answer& answer) {
  const auto found = entries_.find(entry->key);
  if (found != entries_.end() && found->second == entry) {
    if (answer.status == Answer::Status::kOk) {
      entry->answer = answer;
      entry->made = env_.now();
      kept_.push_back(entry);
      kept_bytes_ += size_of(answer);
    } else {
      entries_.erase(found);
    }
  }
  for (const Reply& reply : std::exchange(entry->waiting, {})) reply(answer);
  expire();
}

void SharedAnswers::expire() {
  while (!kept_.empty() &&
         (kept_bytes_ > kMaxBytes || env_.now() - kept_.front()->made > kLifetime)) {
    kept_bytes_ -= size_of(*kept_.front()->answer);
    entries_.erase(kept_.front()->key);
    kept_.pop_front();
  }
}

}  // namespace comove::history
