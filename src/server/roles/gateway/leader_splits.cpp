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
  if (const wire::Split* withdrawn = book.splits().find(split);
      withdrawn != nullptr && withdrawn->shares() == withdrawn->per() && !split.replaces() &&
      split.shares() != split.per()) {
    receipt.set_is_late(book.is_late(split));
    receipt.set_refusal(to_string(split) +
                        " has been withdrawn, and only `comove split` can announce it again");
    return receipt;
  }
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
    apply_and_append(record);
  }
  return receipt;
}

bool Leader::has_committed(const wire::Split& split, const Ledger& committed) const {
  const wire::Split* stored =
      committed.is_started() ? committed.book().splits().find(split) : nullptr;
  return stored != nullptr && is_same_ratio(*stored, *ledger_.book().splits().find(split));
}

}  // namespace comove
