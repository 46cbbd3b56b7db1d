#include "http/pooled_change.hpp"

#include <fmt/format.h>

#include <utility>

namespace comove::http {
namespace {

/// The audit trail cuts lines that are much longer.
constexpr std::size_t kLineBytes = 1600;
/// About what a line has besides its things.
constexpr std::size_t kHeadingBytes = 300;

}  // namespace

void PooledChange::add(wire::CatalogChange change, const users::Caller& who,
                       const std::string& what, const std::vector<std::string>& things) {
  bytes_ += change.ByteSizeLong();
  for (wire::CatalogChange::Condition& condition : *change.mutable_conditions()) {
    conditions_[condition.key()].Swap(&condition);
  }
  for (wire::CatalogEntry& entry : *change.mutable_writes()) {
    wire::CatalogEntry& joint = writes_[entry.key()];
    if (joint.key().ends_with('/')) {
      joint.mutable_value()->append(entry.value());
    } else {
      joint.Swap(&entry);
    }
  }
  if (what.empty()) return;
  const auto [deed, is_new] = deeds_.try_emplace({what, who.name, who.token}, who);
  if (is_new) bytes_ += kHeadingBytes;
  for (const std::string& thing : things) {
    if (deed->second.things.insert(thing).second) bytes_ += thing.size();
  }
}

wire::CatalogChange PooledChange::finish(Env& env, const users::Registry& registry) {
  wire::CatalogChange change;
  for (auto& [key, condition] : conditions_) change.add_conditions()->Swap(&condition);
  for (auto& [key, entry] : writes_) {
    if (key.ends_with('/')) entry.set_key(fmt::format("{}{:016x}", key, env.entropy()));
    change.add_writes()->Swap(&entry);
  }
  for (const auto& [kind, deed] : deeds_) {
    for (auto thing = deed.things.begin(); thing != deed.things.end();) {
      std::string line = fmt::format("{} {}", std::get<0>(kind), *thing++);
      while (thing != deed.things.end() && line.size() < kLineBytes) line += ", " + *thing++;
      registry.audit_in(change, deed.who, users::Event::kChange, line);
    }
  }
  return change;
}

}  // namespace comove::http
