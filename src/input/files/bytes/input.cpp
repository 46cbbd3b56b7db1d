#include "files/bytes/input.hpp"

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <exception>
#include <utility>

#include "base/error.hpp"
#include "files/bytes/archive_end.hpp"
#include "files/bytes/gunzip.hpp"
#include "files/bytes/unzstd.hpp"
#include "files/parquet/parquet_text.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadBytes = 256 << 10;
/// An archive can hold itself.
constexpr std::size_t kMaxNesting = 8;

/// A file or standard input, a block at a time.
class StoredFile {
 public:
  StoredFile(const fs::path& path, std::string name)
      : name_(std::move(name)),
        descriptor_(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (descriptor_ < 0) throw Error("{}: {}", name_, std::strerror(errno));
  }
  StoredFile(const StoredFile&) = delete;
  StoredFile& operator=(const StoredFile&) = delete;
  ~StoredFile() { close(descriptor_); }

  std::string_view read() {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_, buffer_.data(), buffer_.size()));
    if (size < 0) throw Error("{}: {}", name_, std::strerror(errno));
    return {buffer_.data(), static_cast<std::size_t>(size)};
  }

  /// Negative for a pipe.
  std::int64_t seek(std::int64_t offset, int from) const {
    return lseek(descriptor_, offset, from);
  }

 private:
  std::string name_;
  int descriptor_;
  std::vector<char> buffer_ = std::vector<char>(kReadBytes);
};

}  // namespace

/// One libarchive reader. A file that is no archive looks like an archive with one plain entry.
class Input::Layer {
 public:
  explicit Layer(const fs::path& path) : name_(path == "-" ? "standard input" : path.string()) {
    if (file_.emplace(path, name_).seek(0, SEEK_CUR) == 0) {
      if (path != "-") path_ = path;
      archive_read_set_seek_callback(archive_.get(), &seek_file);
    }
    open();
  }

  /// Opens the current entry of `outer`, which must outlive this.
  explicit Layer(Layer* outer)
      : name_(outer->is_plain() ? outer->name_ : outer->name_ + "/" + outer->entry_),
        outer_(outer) {
    open();
  }

  bool next_entry(const LeftOut& left_out) {
    archive_entry* entry = nullptr;
    for (finish_entry();
         !is_plain() && check(archive_read_next_header(archive_.get(), &entry)) != ARCHIVE_EOF;
         finish_entry()) {
      const char* path = archive_entry_pathname(entry);
      entry_ = path != nullptr ? path : "?";
      ++entries_;
      entry_ended_ = false;
      const std::string_view why = why_left_out(name_, entry_);
      if (archive_entry_filetype(entry) == AE_IFDIR) continue;
      const bool is_file =
          archive_entry_filetype(entry) == AE_IFREG && archive_entry_hardlink(entry) == nullptr;
      if (is_file && why.empty()) {
        open_entry();
        return true;
      }
      left_out(fmt::format("{}/{}: {}", name_, entry_,
                           is_file ? why : "is a link or the like; unpack the archive"));
    }
    check_end();
    if (entries_ == 0) left_out(name_ + ": is empty");
    return false;
  }

  std::string_view read() { return decompressor_ ? decompressor_->read() : read_stored(); }

  /// Whether read() gives a file's own bytes, with nothing more to unpack.
  bool is_innermost() const { return is_plain() && !decompressor_; }
  bool is_plain() const { return plain_; }
  const std::string& name() const { return name_; }
  const TableTypes* types() const { return decompressor_ ? decompressor_->types() : nullptr; }
  std::uint64_t bytes_read() const {
    if (!is_read_in_place_) return archive_filter_bytes(archive_.get(), -1);
    return static_cast<std::uint64_t>(decompressor_->share_read().value_or(0) * file_bytes_);
  }

 private:
  void open() {
    // Not the *_all calls: some of their formats claim plain text, and some run other programs.
    for (auto* support : {archive_read_support_filter_bzip2, archive_read_support_filter_xz,
                          archive_read_support_filter_lz4, archive_read_support_format_tar,
                          archive_read_support_format_zip, archive_read_support_format_7zip,
                          archive_read_support_format_empty, archive_read_support_format_raw}) {
      check(support(archive_.get()));
    }
    // Otherwise a block of zeros ends a tar file, whatever follows.
    check(archive_read_set_format_option(archive_.get(), "tar", "read_concatenated_archives", "1"));
    check(archive_read_open(archive_.get(), this, nullptr, &read_source, nullptr));
  }

  void open_entry() {
    plain_ = archive_format(archive_.get()) == ARCHIVE_FORMAT_RAW;
    peeked_ = plain_ ? read_stored() : std::string_view{};
    const auto source = [this] { return read_stored(); };
    if (Gunzip::recognises(peeked_)) {
      decompressor_ = std::make_unique<Gunzip>(name_, source);
    } else if (Unzstd::recognises(peeked_)) {
      decompressor_ = std::make_unique<Unzstd>(name_, source);
    } else if (is_parquet(peeked_)) {
      is_read_in_place_ = !path_.empty() && archive_filter_count(archive_.get()) == 1;
      if (is_read_in_place_) file_bytes_ = static_cast<double>(fs::file_size(path_));
      decompressor_ = is_read_in_place_ ? open_parquet(name_, path_) : open_parquet(name_, source);
    }
  }

  std::string_view read_stored() {
    const void* data = peeked_.data();
    std::size_t size = std::exchange(peeked_, {}).size();
    la_int64_t offset = 0;
    while (size == 0 && !entry_ended_) {
      const int status = archive_read_data_block(archive_.get(), &data, &size, &offset);
      // A bad checksum is a mere warning to libarchive.
      entry_ended_ = check(status == ARCHIVE_WARN ? ARCHIVE_FATAL : status) == ARCHIVE_EOF;
      if (entry_ended_ && plain_) check_all_unpacked();
    }
    return {static_cast<const char*>(data), size};
  }

  /// What is passed over is read all the same, since only that shows it to be whole. libarchive's
  /// own skipping seeks beyond the end of a tar file, and fails on some sound 7z files.
  void finish_entry() {
    if (is_innermost() && archive_filter_count(archive_.get()) == 1) return;
    while (!read().empty()) {
    }
    entry_end_ = archive_filter_bytes(archive_.get(), 0);
  }

  int family() const { return archive_format(archive_.get()) & ARCHIVE_FORMAT_BASE_MASK; }

  /// Each kind of archive must end with its own mark, and nothing but zeros may follow.
  void check_end() {
    constexpr std::int64_t kTarBlock = 512;
    bool is_whole = true;
    if (family() == ARCHIVE_FORMAT_TAR) {
      is_whole = archive_filter_bytes(archive_.get(), 0) >= entry_end_ + kTarBlock;
    } else if (family() == ARCHIVE_FORMAT_ZIP) {
      if (archive_filter_count(archive_.get()) > 1) {
        throw Error("{}: is a zip inside another compression; unpack that first", name_);
      }
      const std::int64_t size = file_ ? file_->seek(0, SEEK_END) : -1;
      read_rest(std::max<std::int64_t>(size - std::int64_t{kZipTailBytes}, 0));
      is_whole = is_whole_zip(tail_, position_, entries_);
    } else if (const auto size = size_of_7z(head_); size && family() == ARCHIVE_FORMAT_7ZIP) {
      filled_until_ = 0;
      read_rest(*size);
      is_whole = filled_until_ <= *size;
    }
    if (!is_whole) {
      throw Error(
          "{}: the archive does not end where it should, so it is cut short, damaged or joined to "
          "another; fetch it again, or unpack it with its own program",
          name_);
    }
    if (!is_plain()) check_all_unpacked();
  }

  /// Reads to the end: a file from that byte, and a pipe from where it is.
  void read_rest(std::int64_t from) {
    if (file_ && file_->seek(from, SEEK_SET) == from) {
      position_ = from;
      tail_.clear();
    }
    while (!next_block().empty()) {
    }
  }

  /// libarchive takes for the end of bzip2 or lz4 data whatever does not start a part with bytes
  /// in it. Only zeros may be left, with which writers to tape and to pipes pad the end.
  void check_all_unpacked() {
    if (archive_filter_count(archive_.get()) == 1) return;
    const auto unpacked = static_cast<std::int64_t>(bytes_read());
    while (filled_until_ <= unpacked && !next_block().empty()) {
    }
    if (filled_until_ <= unpacked) return;
    throw Error(
        "{}: the compressed data stops at byte {} and the file goes on, so it is damaged or has an "
        "empty part; unpack it first with its own program",
        name_, unpacked);
  }

  std::string_view next_block() {
    const std::string_view block = file_ ? file_->read() : outer_->read();
    if (const std::size_t last = block.find_last_not_of('\0'); last != block.npos) {
      filled_until_ = position_ + static_cast<std::int64_t>(last) + 1;
    }
    if (position_ == std::ssize(head_)) head_ += block.substr(0, k7zHeadBytes - head_.size());
    if (entries_ == 0 || family() == ARCHIVE_FORMAT_ZIP) {
      tail_ += block.substr(block.size() - std::min(block.size(), kZipTailBytes));
      tail_.erase(0, tail_.size() - std::min(tail_.size(), kZipTailBytes));
    }
    position_ += std::ssize(block);
    return block;
  }

  /// An exception must not pass through libarchive, so check() throws it afterwards.
  static la_ssize_t read_source(archive* /*reader*/, void* self, const void** data) {
    auto* layer = static_cast<Layer*>(self);
    try {
      const std::string_view block = layer->next_block();
      *data = block.data();
      return std::ssize(block);
    } catch (const std::exception&) {
      layer->source_failure_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  }

  static la_int64_t seek_file(archive* /*reader*/, void* self, la_int64_t offset, int from) {
    auto* layer = static_cast<Layer*>(self);
    const std::int64_t reached = layer->file_->seek(offset, from);
    return reached < 0 ? ARCHIVE_FATAL : layer->position_ = reached;
  }

  int check(int status) const {
    if (source_failure_) {
      std::rethrow_exception(source_failure_);
    }
    // To retry is to pass over a damaged part of a tar file.
    if (status >= ARCHIVE_WARN && status != ARCHIVE_RETRY) {
      return status;
    }
    if (size_of_7z(head_) && (!file_ || file_->seek(0, SEEK_CUR) < 0)) {
      throw Error(
          "{}: a 7z cannot be read from a pipe or from inside another archive; give its own file",
          name_);
    }
    const char* cause = archive_error_string(archive_.get());
    throw Error("{}: cannot be read, and may be damaged or cut short: {}", name_,
                cause != nullptr ? cause : "bad data");
  }

  std::string name_;
  /// Its bytes come from one of these.
  std::optional<StoredFile> file_;
  Layer* outer_ = nullptr;
  /// Of a file that can be opened again, as Parquet's reader does.
  fs::path path_;
  bool is_read_in_place_ = false;
  double file_bytes_ = 0;
  /// How far they have been read, and where the last of them that is not 0 ends.
  std::int64_t position_ = 0;
  std::int64_t filled_until_ = 0;
  std::exception_ptr source_failure_;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(),
                                                                  &archive_read_free};
  std::string entry_;
  std::uint64_t entries_ = 0;
  /// Where the last entry ended, among the bytes that the filters give.
  std::int64_t entry_end_ = 0;
  /// The first bytes, and the last if they may be a zip's.
  std::string head_;
  std::string tail_;
  bool plain_ = false;
  bool entry_ended_ = true;
  std::string_view peeked_;
  std::unique_ptr<Decompressor> decompressor_;
};

Input::Input(const fs::path& path, LeftOut left_out)
    : left_out_(left_out ? std::move(left_out) : [](const std::string&) {}),
      is_folder_(fs::is_directory(path)) {
  paths_ = is_folder_ ? files_below(path, left_out_) : std::vector{path};
  for (const fs::path& file : paths_) {
    bytes_total_ += fs::is_regular_file(file) ? fs::file_size(file) : 0;
  }
}

Input::~Input() = default;

bool Input::next_file() {
  while (!layers_.empty() || next_path_ < paths_.size()) {
    if (layers_.empty()) {
      layers_.push_back(std::make_unique<Layer>(paths_[next_path_++]));
    }
    Layer& layer = *layers_.back();
    if (!layer.next_entry(left_out_)) {
      bytes_finished_ += layers_.size() == 1 ? layer.bytes_read() : 0;
      layers_.pop_back();
    } else if (layer.is_innermost()) {
      return true;
    } else if (layers_.size() == kMaxNesting) {
      throw Error("{}: archives are nested too deeply; unpack it first", layer.name());
    } else {
      layers_.push_back(std::make_unique<Layer>(&layer));
    }
  }
  return false;
}

const std::string& Input::name() const { return layers_.back()->name(); }

bool Input::is_member() const {
  return is_folder_ || !std::ranges::all_of(layers_, &Layer::is_plain);
}

const TableTypes* Input::types() const {
  return layers_.size() > 1 ? layers_[layers_.size() - 2]->types() : nullptr;
}

std::string_view Input::read() { return layers_.back()->read(); }

std::uint64_t Input::bytes_read() const {
  return bytes_finished_ + (layers_.empty() ? 0 : layers_.front()->bytes_read());
}

LineReader::LineReader(const fs::path& path, std::string_view name) : input_(path) {
  while (input_.next_file()) {
    if (name.empty() || input_.name() == name) {
      return;
    }
  }
  throw Error("{}: is empty or missing", name.empty() ? path.native() : name);
}

std::optional<std::string_view> LineReader::next() {
  joined_.clear();
  std::size_t end = 0;
  while ((end = unread_.find(line_end_)) == std::string_view::npos) {
    joined_ += unread_;
    if (joined_.size() > kMaxLineBytes) {
      throw Error("{}:{}: the line is longer than {} bytes", name(), line_ + 1, kMaxLineBytes);
    }
    unread_ = ended_ ? std::string_view{} : input_.read();
    ended_ = unread_.empty();
    if (ended_) {
      if (joined_.empty()) {
        return std::nullopt;
      }
      unread_ = {&line_end_, 1};
    } else if (line_ == 0 && unread_.find('\n') == std::string_view::npos &&
               unread_.find('\r') < unread_.size() - 1) {
      line_end_ = '\r';
    }
  }
  std::string_view text = unread_.substr(0, end);
  unread_.remove_prefix(end + 1);
  if (!joined_.empty()) {
    text = joined_ += text;
  }
  ++line_;
  return text.ends_with('\r') ? text.substr(0, text.size() - 1) : text;
}

}  // namespace comove
