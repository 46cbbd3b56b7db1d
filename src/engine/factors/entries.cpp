#include "factors/entries.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace comove::factors {

bool ParsedEntry::follow(const wire::CatalogEntry* entry) {
  const wire::CatalogEntry& now =
      entry != nullptr ? *entry : wire::CatalogEntry::default_instance();
  // A log that has lost its end may give a revision twice.
  if (now.revision() == revision_ && now.written_ns() == written_ns_) return false;
  revision_ = now.revision();
  written_ns_ = now.written_ns();
  table_.reset();
  if (entry == nullptr) return true;
  auto table = std::make_shared<wire::FactorTable>();
  try {
    if (!table->ParseFromString(entry->value())) throw Error("it does not parse");
    validate(*table);
  } catch (const Error& error) {
    spdlog::error("the table in {} is not used: {}", entry->key(), error.what());
    table->Clear();
  }
  table_ = std::move(table);
  return true;
}

}  // namespace comove::factors
