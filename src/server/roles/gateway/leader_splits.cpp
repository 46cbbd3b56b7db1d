#include "roles/gateway/leader.hpp"

namespace comove {
namespace {

/// By more than a vendor's rounding.
bool contradicts(const wire::Split& a, const wire::Split& b) {
  const auto [less, more] =
      std::minmax({__int128_t{a.shares()} * b.per(), __int128_t{b.shares()} * a.per()});
  return more * 100 > less * 102;
}

}  // namespace

wire::SplitReceipt Leader::take(const wire::Split& split) {
  wire::SplitReceipt receipt;
  *receipt.mutable_split() = split;
  try {
    validate(split);
  } catch (const Error& error) {
    receipt.set_refusal(error.what());
    return receipt;
  }
  const PriceTable& book = ledger_.book();
  const wire::Split* known = book.splits().find(split);
  if (known != nullptr) receipt.set_stated_ns(known->stated_ns());
  if (known != nullptr && known->shares() == known->per() && !is_same_ratio(*known, split) &&
      !split.replaces()) {
    receipt.set_is_late(book.is_late(split));
    receipt.set_refusal(to_string(split) +
                        " has been withdrawn, and only `comove split` can announce it again");
    return receipt;
  }
  if (known != nullptr && !split.replaces() && contradicts(*known, split)) {
    receipt.set_is_late(book.is_late(split));
    receipt.set_refusal(
        fmt::format("the log has {}, not {}:{}, and only `comove split` corrects it",
                    to_string(*known), split.shares(), split.per()));
    return receipt;
  }
  if (split.stated_ns() != 0 && split.stated_ns() < receipt.stated_ns()) {
    receipt.set_refusal(to_string(split) + " is older than the ratio that was given last");
    return receipt;
  }
  wire::Record record;
  *record.mutable_split() = split;
  // A repeat is stamped anew too, so that no request from before it can replace it.
  if (split.replaces() && ledger_.settings().site().empty()) {
    const std::int64_t clock_ns = count(clock_.latest().value_or(UnixNanos{}));
    record.mutable_split()->set_stated_ns(
        std::max({clock_ns, receipt.stated_ns(), kBeforeAnyStamp}) + 1);
  }
  const bool is_repeat = known != nullptr && is_same_ratio(*known, split);
  if (book.splits().has(record.split()) ||
      (is_repeat && (book.is_late(split) || book.splits().is_full()))) {
    return receipt;
  }
  if (book.is_late(split)) {
    receipt.set_is_late(true);
    receipt.set_refusal(to_string(split) +
                        " comes too late: a price from that time on is in a sealed version, and "
                        "those never change");
  } else if (known == nullptr && book.splits().is_full()) {
    receipt.set_refusal(fmt::format("the log has no room for {}: it keeps {} MiB of splits already",
                                    to_string(split), Splits::kMaxBytes >> 20));
  } else {
    receipt.set_stated_ns(record.split().stated_ns());
    apply_and_append(record);
  }
  return receipt;
}

bool Leader::has_committed(const wire::Split& split, const Ledger& committed) const {
  const wire::Split* stored =
      committed.is_started() ? committed.book().splits().find(split) : nullptr;
  const wire::Split* taken = ledger_.book().splits().find(split);
  if (taken == nullptr) return stored == nullptr;  // Later commands have moved it.
  return stored != nullptr && is_same_ratio(*stored, *taken) &&
         stored->time_ns() == taken->time_ns() && stored->stated_ns() == taken->stated_ns();
}

}  // namespace comove
