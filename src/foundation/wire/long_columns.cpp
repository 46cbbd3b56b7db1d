#include "wire/long_columns.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <memory>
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

/// Has `append` add a field to a message that lacks it, at the place where the library puts it.
std::string with_field(const google::protobuf::MessageLite& message, int field,
                       const auto& append) {
  const std::string others = message.SerializeAsString();
  CodedInputStream input = stream_of(others);
  std::size_t place = 0;
  for (std::uint32_t tag = 0; (tag = input.ReadTag()) != 0 &&
                              Format::GetTagFieldNumber(tag) < field &&
                              Format::SkipField(&input, tag);) {
    place = input.CurrentPosition();
  }
  std::string bytes = others.substr(0, place);
  append(bytes);
  return std::move(bytes.append(others, place));
}

std::string serialize(Step& step) {
  google::protobuf::RepeatedField<std::int32_t> returns;
  returns.Swap(step.mutable_returns());
  std::string bytes = with_field(step, Step::kReturnsFieldNumber, [&](std::string& head) {
    append_varints(Step::kReturnsFieldNumber, returns, head);
  });
  returns.Swap(step.mutable_returns());
  return bytes;
}

/// The frame of a message that has only that part, which has only that field.
Frame frame_of(int part, int field, std::string_view bytes) {
  std::string inner;
  append_field(field, bytes, inner);
  auto frame = std::make_shared<std::string>(kFrameHeaderBytes, '\0');
  append_field(part, inner, *frame);
  google::protobuf::io::CodedOutputStream::WriteLittleEndian32ToArray(
      frame->size() - kFrameHeaderBytes, reinterpret_cast<std::uint8_t*>(frame->data()));
  return frame;
}

}  // namespace

bool parse(std::string_view bytes, Message& message) { return merge(bytes, message); }

bool parse(std::string_view bytes, Record& record) { return merge(bytes, record); }

std::string serialize(Record& record) {
  if (!record.has_seal()) return record.SerializeAsString();
  std::unique_ptr<Step> seal(record.release_seal());
  std::string bytes = with_field(record, Record::kSealFieldNumber, [&](std::string& head) {
    append_field(Record::kSealFieldNumber, serialize(*seal), head);
  });
  record.set_allocated_seal(seal.release());
  return bytes;
}

Frame encode_step(int field, Step& step) {
  return frame_of(Message::kArchiveFieldNumber, field, serialize(step));
}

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
  return frame_of(Message::kFeedFieldNumber, FeedMessage::kBatchFieldNumber, bytes);
}

}  // namespace comove::wire
