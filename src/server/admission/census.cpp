#include "admission/census.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <utility>

#include "lists/cost.hpp"

namespace comove::lists {
namespace {

/// The library would copy each symbol, as a field that it does not know.
std::string without_symbols(const std::string& list) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(list.data()),
                                               static_cast<int>(list.size()));
  const auto skip = [&](std::uint32_t field) {
    int size = 0;
    return input.ExpectTag(field << 3 | 2) && input.ReadVarintSizeAsInt(&size) && input.Skip(size);
  };
  skip(wire::ListView::kViewFieldNumber);
  const std::string head = list.substr(0, input.CurrentPosition());
  std::size_t end = head.size();
  while (skip(wire::ListView::kSymbolsFieldNumber)) end = input.CurrentPosition();
  return head + list.substr(end);
}

}  // namespace

std::optional<Census::View> Census::read(const wire::CatalogEntry& entry,
                                         const wire::Settings& settings) {
  wire::ListViewTerms terms;
  if (!terms.ParseFromString(without_symbols(entry.value()))) return std::nullopt;
  if (terms.size() == 0) {
    const Definition list = definition_in(&entry);
    if (!list) return std::nullopt;
    terms.set_size(list->symbols_size());
  }
  const Cost cost = estimate_cost(terms.view(), terms.size(), settings);
  return View{.key = entry.key(),
              .owner = terms.owner(),
              .load = {static_cast<double>(cost.time().count()), static_cast<double>(cost.bytes)},
              .bytes = entry.value().size(),
              .revision = entry.revision(),
              .written_ns = entry.written_ns()};
}

std::span<const Census::View> Census::take(const Catalog& catalog, const wire::Settings& settings) {
  const std::string wanted = settings.SerializeAsString();
  if (std::exchange(settings_, wanted) != wanted) views_.clear();
  spare_.clear();
  auto known = views_.begin();
  for (const auto& [key, entry] : catalog.starting_with(kViewPrefix)) {
    while (known != views_.end() && known->key < key) ++known;
    if (known != views_.end() && known->key == key && known->revision == entry.revision() &&
        known->written_ns == entry.written_ns()) {
      spare_.push_back(std::move(*known++));
    } else if (std::optional<View> view = read(entry, settings)) {
      spare_.push_back(std::move(*view));
    }
  }
  views_.swap(spare_);
  return views_;
}

}  // namespace comove::lists
