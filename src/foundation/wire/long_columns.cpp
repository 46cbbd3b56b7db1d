#include "wire/long_columns.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <utility>

#include "wire/folded.hpp"
#include "wire/varints.hpp"

namespace comove::wire {
namespace {

using Format = google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

/// A shorter field has too few numbers to be worth taking from the library.
constexpr int kLongField = 256;

CodedInputStream stream_of(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

bool merge_by_library(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (bytes.empty()) return true;
  return message.ParseFrom<google::protobuf::MessageLite::kMerge>(
      google::protobuf::StringPiece(bytes.data(), bytes.size()));
}

template <typename Whole>
bool merge(std::string_view bytes, Whole& message);

/// For each message on the way to a long column: which of its fields lead there, and how each of
/// those is read.
template <typename Whole>
struct Way;

template <>
struct Way<Message> {
  static bool has(int field) {
    return field == Message::kFeedFieldNumber || field == Message::kArchiveFieldNumber;
  }
  static bool read(int field, std::string_view bytes, Message& message) {
    return field == Message::kFeedFieldNumber ? merge(bytes, *message.mutable_feed())
                                              : merge(bytes, *message.mutable_archive());
  }
};

template <int kField, auto kPart>
struct WayThrough {
  static bool has(int field) { return field == kField; }
  static bool read(int /*field*/, std::string_view bytes, auto& message) {
    return merge(bytes, *(message.*kPart)());
  }
};

template <>
struct Way<FeedMessage> : WayThrough<FeedMessage::kBatchFieldNumber, &FeedMessage::mutable_batch> {
};
template <>
struct Way<Batch> : WayThrough<Batch::kQuotesFieldNumber, &Batch::mutable_quotes> {};

template <>
struct Way<ArchiveMessage> {
  static bool has(int field) {
    return field == ArchiveMessage::kStepFieldNumber ||
           field == ArchiveMessage::kAheadFieldNumber ||
           field == ArchiveMessage::kResultFieldNumber;
  }
  static bool read(int field, std::string_view bytes, ArchiveMessage& message) {
    if (field == ArchiveMessage::kResultFieldNumber)
      return parse_folded(bytes, *message.mutable_result());
    return merge(bytes, field == ArchiveMessage::kStepFieldNumber ? *message.mutable_step()
                                                                  : *message.mutable_ahead());
  }
};

template <>
struct Way<Record> {
  static bool has(int field) {
    return field == Record::kSealFieldNumber || field == Record::kResultFieldNumber ||
           field == Record::kEarlyResultFieldNumber;
  }
  static bool read(int field, std::string_view bytes, Record& record) {
    if (field == Record::kSealFieldNumber) return merge(bytes, *record.mutable_seal());
    return parse_folded(bytes, field == Record::kResultFieldNumber
                                   ? *record.mutable_result()
                                   : *record.mutable_early_result());
  }
};

template <>
struct Way<QuoteColumns> {
  static bool has(int field) {
    return QuoteColumns::kSymbolFieldNumber <= field && field <= QuoteColumns::kSpreadFieldNumber;
  }
  static bool read(int field, std::string_view bytes, QuoteColumns& columns) {
    switch (field) {
      case QuoteColumns::kSymbolFieldNumber:
        return read_varints(bytes, *columns.mutable_symbol());
      case QuoteColumns::kTimeDeltaFieldNumber:
        return read_varints(bytes, *columns.mutable_time_delta());
      case QuoteColumns::kBidFieldNumber:
        return read_varints(bytes, *columns.mutable_bid());
      default:
        return read_varints(bytes, *columns.mutable_spread());
    }
  }
};

template <>
struct Way<Step> {
  static bool has(int field) { return field == Step::kReturnsFieldNumber; }
  static bool read(int /*field*/, std::string_view bytes, Step& step) {
    return read_varints(bytes, *step.mutable_returns());
  }
};

/// Merging a message piece by piece is the same as parsing it whole. The library gets all that
/// lies between the long fields on the way, and all that follows anything odd.
template <typename Whole>
bool merge(std::string_view bytes, Whole& message) {
  CodedInputStream input = stream_of(bytes);
  std::size_t merged = 0;
  while (std::cmp_less(input.CurrentPosition() + kLongField, bytes.size())) {
    const std::size_t start = input.CurrentPosition();
    const std::uint32_t tag = input.ReadTag();
    const int field = Format::GetTagFieldNumber(tag);
    if (Format::GetTagWireType(tag) != Format::WIRETYPE_LENGTH_DELIMITED) {
      if (!Format::SkipField(&input, tag)) break;
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) break;
    if (size < kLongField || !Way<Whole>::has(field)) continue;
    const std::size_t end = input.CurrentPosition();
    if (!merge_by_library(bytes.substr(merged, start - merged), message) ||
        !Way<Whole>::read(field, bytes.substr(end - size, size), message)) {
      return false;
    }
    merged = end;
  }
  return merge_by_library(bytes.substr(merged), message);
}

}  // namespace

bool parse(std::string_view bytes, Message& message) { return merge(bytes, message); }

bool parse(std::string_view bytes, Record& record) { return merge(bytes, record); }

Frame encode_batch(Batch batch) {
  QuoteColumns& columns = *batch.mutable_quotes();
  std::string quotes;
  const auto take = [&](int field, auto* numbers) {
    append_varints(field, *numbers, quotes);
    numbers->Clear();
  };
  take(QuoteColumns::kSymbolFieldNumber, columns.mutable_symbol());
  take(QuoteColumns::kTimeDeltaFieldNumber, columns.mutable_time_delta());
  take(QuoteColumns::kBidFieldNumber, columns.mutable_bid());
  take(QuoteColumns::kSpreadFieldNumber, columns.mutable_spread());
  columns.AppendToString(&quotes);
  batch.clear_quotes();
  std::string bytes = batch.SerializeAsString();
  append_field(Batch::kQuotesFieldNumber, quotes, bytes);
  std::string feed;
  append_field(FeedMessage::kBatchFieldNumber, bytes, feed);
  auto frame = std::make_shared<std::string>(kFrameHeaderBytes, '\0');
  append_field(Message::kFeedFieldNumber, feed, *frame);
  google::protobuf::io::CodedOutputStream::WriteLittleEndian32ToArray(
      frame->size() - kFrameHeaderBytes, reinterpret_cast<std::uint8_t*>(frame->data()));
  return frame;
}

}  // namespace comove::wire
