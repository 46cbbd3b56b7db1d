#include "files/bytes/gunzip.hpp"

#include <utility>

#include "base/error.hpp"

namespace comove {

Gunzip::Gunzip(std::string name, std::function<std::string_view()> source)
    : name_(std::move(name)),
      source_(std::move(source)),
      state_(std::make_unique<inflate_state>()),
      buffer_(256 << 10) {
  isal_inflate_init(state_.get());
  state_->crc_flag = ISAL_GZIP;
}

std::string_view Gunzip::read() {
  state_->next_out = reinterpret_cast<std::uint8_t*>(buffer_.data());
  state_->avail_out = buffer_.size();
  while (state_->avail_out == buffer_.size()) {
    const bool has_input = refill();
    if (state_->block_state == ISAL_BLOCK_FINISH) {
      if (!has_input) {
        break;
      }
      // Writers to tape and to pipes pad the end with zeros. Anything else is another gzip member.
      if (*state_->next_in == 0) {
        ++state_->next_in;
        --state_->avail_in;
        continue;
      }
      isal_inflate_reset(state_.get());
      state_->crc_flag = ISAL_GZIP;
      is_at_header_ = true;
    }
    if (std::exchange(is_at_header_, false)) join_header();
    if (isal_inflate(state_.get()) != ISAL_DECOMP_OK) {
      throw Error("{}: is damaged: it is not valid gzip data, or fails its checksum", name_);
    }
    if (!has_input && state_->avail_out == buffer_.size() &&
        state_->block_state != ISAL_BLOCK_FINISH) {
      throw Error("{}: is cut short", name_);
    }
  }
  return {buffer_.data(), buffer_.size() - state_->avail_out};
}

/// ISA-L fails the checksum of a header that it is given in two pieces.
void Gunzip::join_header() {
  constexpr std::size_t kLongestHeader = 80 << 10;
  if (state_->avail_in >= kLongestHeader || has_source_ended_) return;
  std::string joined{reinterpret_cast<const char*>(state_->next_in), state_->avail_in};
  while (joined.size() < kLongestHeader && !has_source_ended_) joined += pull();
  joined_ = std::move(joined);
  set_input(joined_);
}

std::string_view Gunzip::pull() {
  const std::string_view bytes = source_();
  has_source_ended_ = bytes.empty();
  return bytes;
}

void Gunzip::set_input(std::string_view bytes) {
  state_->next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(bytes.data()));
  state_->avail_in = bytes.size();
}

bool Gunzip::refill() {
  if (state_->avail_in == 0) set_input(pull());
  return state_->avail_in != 0;
}

}  // namespace comove
