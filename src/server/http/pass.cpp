#include "http/pass.hpp"

#include "cluster/credentials.hpp"

namespace comove::http {
namespace {

const std::string kKey = "pass/screen";
constexpr std::size_t kBytes = 24;

}  // namespace

std::string Pass::value() const {
  const wire::CatalogEntry* entry = catalog_ ? catalog_->copy().find(kKey) : nullptr;
  return entry != nullptr ? entry->value() : "";
}

bool Pass::fetch() {
  if (!value().empty()) {
    lacked_since_.reset();
    return false;
  }
  if (!catalog_) catalog_.emplace(env_, cluster_, node_, std::vector{kKey}, nullptr);
  if (catalog_->has_copy() && !making_) {
    wire::CatalogChange change;
    change.add_conditions()->set_key(kKey);
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(kKey);
    entry.set_value(random_hex(kBytes));
    making_ = catalog_->change(change, [this](const wire::CatalogOutcome&) { making_.reset(); });
  }
  if (!lacked_since_) lacked_since_ = env_.now();
  return env_.now() < *lacked_since_ + kPatience;
}

}  // namespace comove::http
