#include "replay/sure_records.hpp"

namespace comove {

void SureRecords::start(const Archive::RecordsStart& start) {
  has_seen_harm_ = has_seen_harm_ || start.is_start_lost || start.is_after_damage ||
                   (start.is_after_loss && !start.is_after_gap);
  if (start.is_after_loss) {
    leave_out();
    release();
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
    release();
  }
  if (!is_holding_) return take_(record);
  held_.emplace_back(record);
  bytes_ += sizeof(wire::Record) + sizeof(wire::QuotesRecord) + record.ByteSizeLong();
  if (bytes_ <= max_bytes_) return;
  if (has_seen_harm_) leave_out();
  release();
}

void SureRecords::leave_out() {
  for (auto& item : held_) {
    wire::Record* record = std::get_if<wire::Record>(&item);
    if (record == nullptr || record->quotes().packed().empty()) continue;
    // Later quotes may need the symbols that it adds.
    wire::QuotesRecord names;
    *names.mutable_new_ids() = record->quotes().new_ids();
    *names.mutable_new_symbols() = record->quotes().new_symbols();
    *record->mutable_quotes() = std::move(names);
    has_left_out_ = true;
  }
}

void SureRecords::release() {
  for (bytes_ = 0; !held_.empty(); held_.pop_front()) {
    const wire::Record* record = std::get_if<wire::Record>(&held_.front());
    record != nullptr ? take_(*record) : start_(std::get<Archive::RecordsStart>(held_.front()));
  }
}

}  // namespace comove
