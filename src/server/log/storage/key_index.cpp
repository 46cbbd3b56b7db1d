#include "log/storage/key_index.hpp"

#include <algorithm>

namespace comove::log {

void KeyIndex::add(Index first, Index last, const std::optional<wire::SegmentSummary>& summary) {
  if (!summary) {
    unknown_[last] = first;
    return;
  }
  for (const auto& range : summary->streams()) {
    std::vector<Span>& spans = streams_[range.name()];
    spans.insert(std::ranges::lower_bound(spans, last, {}, &Span::last),
                 {first, last, range.first_key(), range.last_key()});
  }
}

void KeyIndex::remove(Index last) {
  forget_unknown(last);
  for (auto& [name, spans] : streams_) {
    const auto own = std::ranges::equal_range(spans, last, {}, &Span::last);
    spans.erase(own.begin(), own.end());
  }
  std::erase_if(streams_, [](const auto& stream) { return stream.second.empty(); });
}

std::optional<Index> KeyIndex::seek(const Selection& selection) const {
  Index from = selection.first;
  const Span* next = nullptr;
  if (const auto stream = streams_.find(selection.stream); stream != streams_.end()) {
    const std::vector<Span>& spans = stream->second;
    const auto rest = std::ranges::partition_point(spans, [&](const Span& span) {
      return span.last < selection.first || span.last_key < selection.first_key;
    });
    if (rest != spans.begin()) {
      const Span& before = *std::prev(rest);
      if (before.last_key >= selection.last_key) return {};
      from = std::max(from, before.last + 1);
    }
    if (rest != spans.end()) next = &*rest;
  }
  const auto unknown = unknown_.lower_bound(from);
  if (unknown != unknown_.end() && (next == nullptr || (unknown->first < next->first &&
                                                        selection.first_key < next->first_key))) {
    return std::max(from, unknown->second);
  }
  if (next == nullptr || next->first_key > selection.last_key) return {};
  return std::max(from, next->first);
}

std::optional<std::int64_t> KeyIndex::first_key(std::string_view stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? std::nullopt : std::optional(found->second.front().first_key);
}

std::optional<std::int64_t> KeyIndex::last_key(std::string_view stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? std::nullopt : std::optional(found->second.back().last_key);
}

}  // namespace comove::log
