#include "base/scratch_file.hpp"

#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.hpp"

namespace comove {

ScratchFile::ScratchFile(std::string purpose, std::string remedy)
    : purpose_(std::move(purpose)), remedy_(std::move(remedy)) {
  std::error_code error;
  folder_ = std::filesystem::temp_directory_path(error);
  if (error) {
    throw Error("cannot {} in the temporary folder: {}; check TMPDIR", purpose_, error.message());
  }
  std::string name = folder_ / "comove-XXXXXX";
  const int descriptor = mkstemp(name.data());
  check(descriptor >= 0);
  unlink(name.c_str());
  file_.reset(fdopen(descriptor, "w+"));
  check(file_ != nullptr);
}

void ScratchFile::append(std::span<const std::byte> bytes) {
  check(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size());
  size_ += bytes.size();
}

void ScratchFile::read(std::uint64_t offset, std::span<std::byte> bytes) {
  check(fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) == 0);
  check(std::fread(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size());
}

int ScratchFile::share() {
  check(std::fflush(file_.get()) == 0);
  const int descriptor = dup(fileno(file_.get()));
  check(descriptor >= 0);
  return descriptor;
}

void ScratchFile::check(bool succeeded) const {
  if (succeeded) return;
  throw Error("{}: cannot {} there: {}; set TMPDIR to another folder{}", folder_.string(), purpose_,
              std::strerror(errno), remedy_);
}

}  // namespace comove
