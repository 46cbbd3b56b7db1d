#include "crowd/record_file.hpp"

#include <boost/asio/post.hpp>
#include <utility>

#include "base/error.hpp"

namespace comove::crowd {

RecordFile::RecordFile(std::filesystem::path path) : path_(std::move(path)), file_(path_) {
  if (!file_) throw Error("cannot create {}", path_.string());
}

void RecordFile::append(std::string lines) {
  check();
  waiting_bytes_ += lines.size();
  if (waiting_bytes_ > kMaxWaitingBytes) {
    throw Error("the disk of {} cannot keep up with the record", path_.string());
  }
  boost::asio::post(writer_, [this, lines = std::move(lines)] {
    failed_ = !(file_ << lines << std::flush);
    waiting_bytes_ -= lines.size();
  });
}

void RecordFile::finish() {
  writer_.join();
  check();
}

void RecordFile::check() const {
  if (failed_) throw Error("cannot write to {}", path_.string());
}

}  // namespace comove::crowd
