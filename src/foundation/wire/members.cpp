#include "wire/members.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cstring>

namespace comove::wire {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr int kSharedBits = 4;
constexpr std::size_t kMostShared = (1 << kSharedBits) - 1;
constexpr std::size_t kMostHeadBytes = 5;

/// Tells how many bytes each name shares with the one before, and its others.
void for_each_name(std::string_view packed, const auto& visit) {
  CodedInputStream in(reinterpret_cast<const std::uint8_t*>(packed.data()),
                      static_cast<int>(packed.size()));
  std::size_t last_size = 0;
  for (std::uint32_t head = 0; in.ReadVarint32(&head);) {
    const std::size_t shared = std::min(head & kMostShared, last_size);
    const std::string_view rest = packed.substr(in.CurrentPosition(), head >> kSharedBits);
    in.Skip(static_cast<int>(rest.size()));
    last_size = shared + rest.size();
    visit(shared, rest);
  }
}

}  // namespace

void NamePacker::add(std::string_view name) {
  const std::size_t shared =
      std::ranges::mismatch(name, last_.substr(0, kMostShared)).in1 - name.begin();
  const std::size_t rest = name.size() - shared;
  if (const std::size_t room = used_ + kMostHeadBytes + rest; room > packed_.size()) {
    packed_.resize(2 * room);
  }
  auto* const start = reinterpret_cast<std::uint8_t*>(packed_.data());
  std::uint8_t* const out =
      CodedOutputStream::WriteVarint32ToArray(rest << kSharedBits | shared, start + used_);
  used_ = std::copy(name.begin() + shared, name.end(), out) - start;
  last_ = name;
  ++count_;
}

NameList::NameList(const google::protobuf::RepeatedPtrField<std::string>& listed,
                   std::string_view packed)
    : names_(listed.begin(), listed.end()) {
  std::size_t count = 0;
  std::size_t bytes = 0;
  for_each_name(packed, [&](std::size_t shared, std::string_view rest) {
    ++count;
    bytes += shared + rest.size();
  });
  names_.reserve(names_.size() + count);
  text_.resize(bytes + kMostShared + 1);
  char* out = text_.data();
  const char* last = out;
  for_each_name(packed, [&](std::size_t shared, std::string_view rest) {
    // A move of one size takes no branch. What is too much is written over.
    std::memmove(out, last, kMostShared + 1);
    last = out;
    out = std::ranges::copy(rest, out + shared).out;
    names_.emplace_back(last, out - last);
  });
}

}  // namespace comove::wire
