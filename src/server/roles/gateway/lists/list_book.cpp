#include "roles/gateway/lists/list_book.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

constexpr std::uint64_t kStreams = 32;
constexpr std::int64_t kKeysPerSecond = 1 << 16;

}  // namespace

std::string ListBook::stream_of(std::string_view view) {
  return fmt::format("lists/{}", lists::stable_hash(view) % kStreams);
}

std::string ListBook::stream_of(std::uint64_t definition) {
  return fmt::format("definition/{}", definition);
}

std::int64_t ListBook::first_key(std::int64_t version) {
  return std::min(version, std::numeric_limits<std::int64_t>::max() / kKeysPerSecond) *
         kKeysPerSecond;
}

ListBook::ListBook(std::string_view saved, const Catalog& catalog) : revision_(catalog.revision()) {
  wire::ListBookState state;
  invariant(state.ParseFromArray(saved.data(), static_cast<int>(saved.size())) &&
                state.open_size() == state.sealed_at_ns_size(),
            "a checkpoint's list views parse");
  for (const Chain& chain : state.chains()) chains_[chain.view()] = chain;
  for (int i = 0; i < state.open_size(); ++i) {
    open_.push_back({state.open(i), state.sealed_at_ns(i)});
  }
  key_ = state.key();
  forgotten_until_ = state.forgotten_until();
  for (const auto& [key, entry] : catalog.starting_with(lists::kViewPrefix)) {
    if (const auto list = lists::definition_in(&entry)) definitions_[list->view().name()] = list;
  }
}

std::string ListBook::save() const {
  wire::ListBookState state;
  for (const auto& [view, chain] : chains_) *state.add_chains() = chain;
  for (const Open& open : open_) {
    state.add_open(open.version);
    state.add_sealed_at_ns(open.sealed_at_ns);
  }
  state.set_key(key_);
  state.set_forgotten_until(forgotten_until_);
  return state.SerializeAsString();
}

void ListBook::add(const wire::CatalogUpdate& update) {
  static const std::array<std::string, 3> kPrefixes{lists::kViewPrefix, lists::kPlacePrefix,
                                                    lists::kJudgePrefix};
  for (const wire::CatalogEntry& entry : update.entries()) {
    if (starts_with_any(entry.key(), kPrefixes)) revision_ = update.revision();
    if (!entry.key().starts_with(lists::kViewPrefix)) continue;
    const std::string view = entry.key().substr(lists::kViewPrefix.size());
    if (const auto list = entry.removed() ? nullptr : lists::definition_in(&entry)) {
      definitions_[view] = list;
      continue;
    }
    definitions_.erase(view);
    if (const auto chain = chains_.find(view); chain != chains_.end()) {
      chain->second.set_was_dropped(true);
    }
  }
}

void ListBook::add(const wire::Step& step) {
  open_.push_back({step.version(), step.sealed_at_ns()});
  if (open_.size() > lists::kOpenVersions) open_.pop_front();
}

void ListBook::add_batch(const std::string& serialized) {
  thread_local wire::ListBatch batch;  // It keeps its memory.
  invariant(batch.ParseFromString(serialized), "a batch of results parses");
  ++key_;
  for (const wire::ListResult& result : batch.results()) {
    key_ = std::max(key_, first_key(result.version()));
    const auto [entry, is_new] = chains_.try_emplace(result.view());
    Chain& chain = entry->second;
    if (is_new) {
      chain.set_view(result.view());
      chain.set_first(result.version());
    }
    chain.set_last(result.version());
    chain.set_next_group_id(result.next_group_id());
    chain.set_was_dropped(false);
    if (chains_.size() > kMaxChains) forget_a_chain();
  }
}

void ListBook::forget_a_chain() {
  const auto oldest = std::ranges::min_element(chains_, {}, [this](const auto& entry) {
    return std::pair{definitions_.contains(entry.first), entry.second.last()};
  });
  forgotten_until_ = std::max(forgotten_until_, oldest->second.last());
  chains_.erase(oldest);
}

bool ListBook::takes(const wire::ListResult& proposal) const {
  const lists::Definition list = definition(proposal.view());
  const auto is_its_step = [&](const Open& open) {
    return open.version == proposal.version() && open.sealed_at_ns == proposal.sealed_at_ns();
  };
  return list && list->definition() == proposal.definition() &&
         list->fingerprint() == proposal.fingerprint() &&
         proposal.follows() == chain(proposal.view()).last() &&
         proposal.version() > proposal.follows() && std::ranges::any_of(open_, is_its_step) &&
         !proposal.packed().empty() && proposal.packed().size() <= lists::kMaxPackedBytes;
}

std::size_t ListBook::lag() const {
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const auto& [view, list] : definitions_) least = std::min(least, chain(view).last());
  return open_.end() - std::ranges::upper_bound(open_, least, {}, &Open::version);
}

void ListBook::require_fit(const wire::Settings& settings) const {
  for (const auto& [name, list] : definitions_) {
    if (wire::find_view(settings, name) != nullptr) {
      throw Error("a list view is named \"{}\"; choose another name", name);
    }
    const std::uint32_t reach = wire::reach(lists::resolve(*list, settings), settings);
    if (reach > wire::reach(settings)) {
      throw Error("a list view would look back {} steps; set list_reach to at least that", reach);
    }
  }
}

lists::Definition ListBook::definition(std::string_view view) const {
  const auto found = definitions_.find(view);
  return found == definitions_.end() ? nullptr : found->second;
}

const ListBook::Chain& ListBook::chain(std::string_view view) const {
  const auto found = chains_.find(view);
  return found == chains_.end() ? Chain::default_instance() : found->second;
}

}  // namespace comove
