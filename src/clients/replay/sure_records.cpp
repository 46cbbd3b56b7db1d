#include "replay/sure_records.hpp"

#include "base/error.hpp"

namespace comove {

void SureRecords::start(const Archive::RecordsStart& start) {
  if (start.is_after_loss) {
    release(false);
  } else if (is_holding_) {
    // Damage hides no seal from a gateway, which has read the next one or given no table.
    held_.emplace_back(start);
    return;
  } else if (start.is_whole && start.sealed == Version{} && !start.is_after_damage) {
    last_seal_ = start.sealed;
  }
  is_holding_ = last_seal_ != start.sealed;
  start_(start);
}

void SureRecords::take(const wire::Record& record) {
  if (record.has_seal()) {
    last_seal_ = to_version(record.seal().version());
    is_holding_ = false;
    release(true);
  }
  if (!is_holding_) return take_(record);
  if (!file_) file_.emplace("hold quotes");
  const std::string bytes = record.SerializeAsString();
  file_->append(std::as_bytes(std::span{bytes}));
  held_.emplace_back(bytes.size());
}

void SureRecords::release(bool has_sure_names) {
  std::string bytes;
  wire::Record record;
  for (std::uint64_t offset = 0; !held_.empty(); held_.pop_front()) {
    if (const auto* start = std::get_if<Archive::RecordsStart>(&held_.front())) {
      start_(*start);
      continue;
    }
    bytes.resize(std::get<std::size_t>(held_.front()));
    file_->read(std::exchange(offset, offset + bytes.size()),
                std::as_writable_bytes(std::span{bytes}));
    invariant(record.ParseFromString(bytes), "a held record is as it was written");
    if (!has_sure_names && !record.quotes().packed().empty()) {
      // Later quotes may need the symbols that it adds.
      wire::QuotesRecord names;
      *names.mutable_new_ids() = record.quotes().new_ids();
      *names.mutable_new_symbols() = record.quotes().new_symbols();
      *record.mutable_quotes() = std::move(names);
      has_left_out_ = true;
    }
    take_(record);
  }
  file_.reset();
}

}  // namespace comove
