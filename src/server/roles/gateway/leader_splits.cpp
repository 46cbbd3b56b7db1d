#include "roles/gateway/leader.hpp"

namespace comove {

wire::SplitReceipt Leader::take(const wire::Split& split) {
  wire::SplitReceipt receipt;
  *receipt.mutable_split() = split;
  try {
    validate(split);
  } catch (const Error& error) {
    receipt.set_refusal(error.what());
    return receipt;
  }
  const PriceBook& book = ledger_.book();
  const wire::Split* known = book.splits().find(split);
  if (known != nullptr) receipt.set_stated_ns(known->stated_ns());
  if (book.splits().has(split)) return receipt;
  if (book.is_late(split)) {
    receipt.set_is_late(true);
    receipt.set_refusal(to_string(split) +
                        " comes too late: a price from that time on is in a sealed version, and "
                        "those never change");
  } else if (book.splits().is_full()) {
    receipt.set_refusal(fmt::format("the log has no room for {}: it keeps {} MiB of splits already",
                                    to_string(split), Splits::kMaxBytes >> 20));
  } else {
    wire::Record record;
    *record.mutable_split() = split;
    if (split.replaces() && ledger_.settings().site().empty()) {
      const std::int64_t clock_ns = count(clock_.latest().value_or(UnixNanos{}));
      receipt.set_stated_ns(std::max(clock_ns, receipt.stated_ns() + 1));
      record.mutable_split()->set_stated_ns(receipt.stated_ns());
    }
    apply_and_append(record);
  }
  return receipt;
}

bool Leader::has_committed(const wire::Split& split, const Ledger& committed) const {
  const wire::Split* stored =
      committed.is_started() ? committed.book().splits().find(split) : nullptr;
  const wire::Split* taken = ledger_.book().splits().find(split);
  return stored != nullptr && is_same_ratio(*stored, *taken) &&
         stored->stated_ns() == taken->stated_ns();
}

}  // namespace comove
