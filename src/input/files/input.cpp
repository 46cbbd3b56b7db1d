#include "files/input.hpp"

#include <archive.h>
#include <archive_entry.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <exception>
#include <utility>

#include "base/error.hpp"
#include "files/gunzip.hpp"
#include "files/unzstd.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadBytes = 256 << 10;
/// An archive can hold itself.
constexpr std::size_t kMaxNesting = 8;

bool is_hidden(const fs::path& path) { return path.filename().native().starts_with('.'); }

std::vector<fs::path> files_below(const fs::path& folder) {
  std::vector<fs::path> files;
  for (fs::recursive_directory_iterator entry{folder}, end; entry != end; ++entry) {
    if (is_hidden(entry->path())) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      files.push_back(entry->path());
    }
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace

/// One libarchive reader. A file that is no archive looks like an archive with one plain entry.
class Input::Layer {
 public:
  explicit Layer(const fs::path& path) : name_(path == "-" ? "standard input" : path.string()) {
    configure();
    const char* file = path == "-" ? nullptr : path.c_str();
    check(archive_read_open_filename(archive_.get(), file, kReadBytes));
  }

  /// Opens the current entry of `outer`, which must outlive this.
  explicit Layer(Layer* outer)
      : name_(outer->is_plain() ? outer->name_ : outer->name_ + "/" + outer->entry_),
        outer_(outer) {
    configure();
    check(archive_read_open(archive_.get(), this, nullptr, &read_outer, nullptr));
  }

  bool next_entry() {
    if (decompressor_) {
      // A tar file ends before its gzip does, and the checksum comes last.
      while (!read().empty()) {
      }
    }
    archive_entry* entry = nullptr;
    while (!is_plain() && check(archive_read_next_header(archive_.get(), &entry)) != ARCHIVE_EOF) {
      const char* path = archive_entry_pathname(entry);
      entry_ = path != nullptr ? path : "?";
      if (archive_entry_filetype(entry) == AE_IFREG && !is_hidden(entry_)) {
        open_entry();
        return true;
      }
    }
    return false;
  }

  std::string_view read() { return decompressor_ ? decompressor_->read() : read_stored(); }

  /// Whether read() gives a file's own bytes, with nothing more to unpack.
  bool is_innermost() const { return is_plain() && !decompressor_; }
  bool is_plain() const { return plain_; }
  const std::string& name() const { return name_; }
  std::uint64_t bytes_read() const { return archive_filter_bytes(archive_.get(), -1); }

 private:
  void configure() {
    // Not the *_all calls: some of their formats claim plain text, and some run other programs.
    for (auto* support : {archive_read_support_filter_bzip2, archive_read_support_filter_xz,
                          archive_read_support_filter_lz4, archive_read_support_format_tar,
                          archive_read_support_format_zip, archive_read_support_format_7zip,
                          archive_read_support_format_empty, archive_read_support_format_raw}) {
      check(support(archive_.get()));
    }
  }

  void open_entry() {
    plain_ = archive_format(archive_.get()) == ARCHIVE_FORMAT_RAW;
    entry_ended_ = false;
    peeked_ = plain_ ? read_stored() : std::string_view{};
    const auto source = [this] { return read_stored(); };
    if (Gunzip::recognises(peeked_)) {
      decompressor_ = std::make_unique<Gunzip>(name_, source);
    } else if (Unzstd::recognises(peeked_)) {
      decompressor_ = std::make_unique<Unzstd>(name_, source);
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
    }
    return {static_cast<const char*>(data), size};
  }

  /// An exception must not pass through libarchive, so check() throws it afterwards.
  static la_ssize_t read_outer(archive* /*reader*/, void* self, const void** data) {
    auto* layer = static_cast<Layer*>(self);
    try {
      const std::string_view block = layer->outer_->read();
      *data = block.data();
      return static_cast<la_ssize_t>(block.size());
    } catch (const std::exception&) {
      layer->outer_failure_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  }

  int check(int status) const {
    if (outer_failure_) {
      std::rethrow_exception(outer_failure_);
    }
    if (status >= ARCHIVE_WARN) {
      return status;
    }
    const int code = archive_errno(archive_.get());
    if (code == ENOENT || code == EACCES) {
      throw Error("{}: {}", name_, std::strerror(code));
    }
    const char* cause = archive_error_string(archive_.get());
    throw Error("{}: cannot be read, and may be damaged or cut short: {}", name_,
                cause != nullptr ? cause : "bad data");
  }

  std::string name_;
  Layer* outer_ = nullptr;
  std::exception_ptr outer_failure_;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(),
                                                                  &archive_read_free};
  std::string entry_;
  bool plain_ = false;
  bool entry_ended_ = false;
  std::string_view peeked_;
  std::unique_ptr<Decompressor> decompressor_;
};

Input::Input(const fs::path& path) : is_folder_(fs::is_directory(path)) {
  paths_ = is_folder_ ? files_below(path) : std::vector{path};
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
    if (!layer.next_entry()) {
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
  while ((end = unread_.find('\n')) == std::string_view::npos) {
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
      unread_ = "\n";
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
