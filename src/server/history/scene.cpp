#include "history/scene.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "documents/documents.hpp"
#include "view/list_tape.hpp"
#include "wire/members.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::history {
namespace {

WindowPtr open_view(Tape& tape, const wire::Result& result) {
  WindowPtr window = tape.open(result.view());
  if (!window) {
    throw Error("the window of version {} has no view {}", result.version(), result.view());
  }
  return window;
}

}  // namespace

WindowPtr open_list(const Tape& tape, const wire::ListView& list) {
  const wire::View view = lists::resolve(list, tape.settings());
  if (wire::reach(view, tape.settings()) > wire::reach(tape.settings())) {
    throw Error("the view looked further back than the settings of that time allowed");
  }
  MarketReturns market(MarketReturns::kind_of(view, tape.settings()));
  return ListTape({list.symbols().begin(), list.symbols().end()})
      .follow(tape, view, view.market_neutral() ? &market : nullptr);
}

std::size_t rank_of(const wire::Result& result, std::uint64_t id) {
  const auto found = std::ranges::find(result.groups(), id, &wire::Group::id);
  if (found == result.groups().end()) {
    throw Error("version {} has no group {}", result.version(), id);
  }
  return found - result.groups().begin();
}

Scene::Scene(Tape& tape, wire::Result result, const wire::ListView* list)
    : result_(std::move(result)),
      window_(list != nullptr ? open_list(tape, *list) : open_view(tape, result_)),
      market_size_(list != nullptr ? tape.columns().symbols().size() : window_->instruments()),
      scanner_(*window_),
      groups_(window_->instruments()) {
  const Symbols& symbols = window_->symbols();
  slots_.reserve(window_->instruments());
  for (Vertex v = 0; v < window_->instruments(); ++v) {
    if (!symbols.names[v].empty()) slots_.emplace(symbols.names[v], v);
  }
  // Each of a list's symbols has a slot.
  if (list == nullptr) find_unslotted(tape);
  for (const wire::Group& group : result_.groups()) {
    std::vector<Vertex>& members = members_.emplace_back();
    for (const std::string_view name : wire::members_of(group)) {
      const std::optional<Vertex> v = find_slot(name);
      if (!v) throw Error("the log has no returns for some members of group {}", group.id());
      members.push_back(*v);
      groups_[*v] = &group;
    }
    std::ranges::sort(members);
  }
}

void Scene::find_unslotted(const Tape& tape) {
  const auto names = tape.columns().symbols();
  std::vector<bool> slotted(names.size());
  for (const Column column : window_->symbols().columns) slotted[index(column)] = true;
  for (std::uint32_t column = 0; column < names.size(); ++column) {
    if (!slotted[column] && tape.columns().is_held(Column{column})) {
      unslotted_.emplace(names[column], Column{column});
    }
  }
}

boost::json::object Scene::heading() const {
  return {{"view", documents::name_of(result_.view())},
          {"version", result_.version()},
          {"threshold", threshold()}};
}

std::optional<Vertex> Scene::find_slot(std::string_view symbol) const {
  const auto found = slots_.find(symbol);
  return found != slots_.end() ? std::optional{found->second} : std::nullopt;
}

Column Scene::find_column(std::string_view symbol) const {
  if (const auto v = find_slot(symbol)) return window_->symbols().columns[*v];
  const auto found = unslotted_.find(symbol);
  return found != unslotted_.end() ? found->second : kNoColumn;
}

Answer Scene::remember(const std::string& key, const std::function<Answer()>& make) {
  if (const auto found = remembered_.find(key); found != remembered_.end()) return found->second;
  Answer answer = compressed(make());
  const std::size_t bytes = key.size() + answer.text.size() + answer.gzipped.size();
  remembered_bytes_ += bytes;
  if (remembered_bytes_ > kMaxRememberedBytes) {
    remembered_.clear();
    remembered_bytes_ = bytes;
  }
  return remembered_[key] = std::move(answer);
}

}  // namespace comove::history
