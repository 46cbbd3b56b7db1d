#include "roles/gateway/state/unpacker.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/error.hpp"
#include "comove/record.pb.h"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

/// The bytes of a message's field, found without a copy. Empty if it has none, or is malformed.
std::string_view field_of(std::string_view message, int field) {
  using Format = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  const std::uint32_t wanted = Format::MakeTag(field, Format::WIRETYPE_LENGTH_DELIMITED);
  for (std::uint32_t tag = 0; (tag = input.ReadTag()) != wanted;) {
    if (tag == 0 || !Format::SkipField(&input, tag)) return {};
  }
  int size = 0;
  return input.ReadVarintSizeAsInt(&size) ? message.substr(input.CurrentPosition(), size)
                                          : std::string_view();
}

}  // namespace

struct Unpacker::Job {
  /// The lane moves it from kWaiting to kReady, and the loop from either to kPassed.
  enum class State { kWaiting, kReady, kPassed };

  void unpack() try {
    auto& [record, quotes] = unpacked;
    if (state != State::kWaiting || !record.ParseFromString(*payload)) return;
    quotes = QuoteBatch::unpack(std::exchange(*record.mutable_quotes()->mutable_packed(), {}));
    State expected = State::kWaiting;
    state.compare_exchange_strong(expected, State::kReady);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the loop meets the same error.
  }

  /// Holding it keeps its address from any entry that a later leader puts at the same index.
  std::shared_ptr<const std::string> payload;
  std::size_t most_quotes = 0;
  UnpackedRecord unpacked;
  std::atomic<State> state = State::kWaiting;
};

bool Unpacker::preview(log::Index index, std::shared_ptr<const std::string> payload) {
  if (quotes_ >= kMaxQuotes) return false;
  const std::size_t most_quotes =
      most_quotes_in(field_of(field_of(*payload, wire::Record::kQuotesFieldNumber),
                              wire::QuotesRecord::kPackedFieldNumber));
  if (!lanes_.wants(most_quotes)) return true;
  auto job = std::make_shared<Job>();
  job->most_quotes = most_quotes;
  job->payload = std::move(payload);
  quotes_ += job->most_quotes;
  jobs_.emplace(index, job);
  lanes_.post(job->most_quotes, [job] { job->unpack(); }, {});
  return true;
}

std::optional<UnpackedRecord> Unpacker::take(log::Index index, std::string_view payload) {
  std::optional<UnpackedRecord> unpacked;
  while (!jobs_.empty() && jobs_.begin()->first <= index) {
    const std::shared_ptr<Job> job = std::move(jobs_.extract(jobs_.begin()).mapped());
    quotes_ -= job->most_quotes;
    const bool is_ready = job->state.exchange(Job::State::kPassed) == Job::State::kReady;
    if (is_ready && job->payload->data() == payload.data()) unpacked = std::move(job->unpacked);
  }
  return unpacked;
}

}  // namespace comove
