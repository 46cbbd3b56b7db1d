#include "files/blocks.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"
#include "files/header.hpp"

namespace comove {
namespace {

/// Why a file with no header that we know cannot be read.
std::string explain(std::string_view start) {
  const std::string_view first_line = start.substr(0, start.find('\n'));
  if (start.starts_with("PAR1") || start.starts_with("DBN") || start.starts_with("ARROW1") ||
      first_line.find('\0') != first_line.npos || !is_utf8(first_line)) {
    return "is not UTF-8 text; export it as CSV";
  }
  if (start.starts_with('{') || start.starts_with('[') || start.starts_with('<')) {
    return "is JSON or XML, or a spreadsheet's own format; export it as CSV";
  }
  return fmt::format(
      "has no heading for the time at or below {}; give --time-column, or --header if the file "
      "has no headings",
      shown(first_line));
}

}  // namespace

BlockReader::BlockReader(const std::filesystem::path& path, const ReadOptions& options,
                         ReadReport& report)
    : path_(path), options_(options), report_(report), input_(path) {}

std::optional<Block> BlockReader::next(std::string buffer) {
  if (!file_ended_) {
    read_rows(buffer);
    return Block{layout_, std::move(buffer)};
  }
  while (input_.next_file()) {
    if (auto block = open_file(buffer)) {
      return block;
    }
  }
  return std::nullopt;
}

std::optional<Block> BlockReader::open_file(std::string& buffer) {
  const std::string& name = input_.name();
  if (is_lobster_book(name)) {
    if (!input_.is_member()) {
      throw Error("{}: a LOBSTER book has no times; give its message file, or their folder", name);
    }
    return std::nullopt;
  }
  book_.reset();
  carried_.clear();
  file_ended_ = false;
  const auto book = lobster_book_name(name);
  const ReadOptions options = book ? open_lobster(*book) : options_;
  read_rows(buffer);
  const std::string_view start = text_of(name, buffer);
  const auto header = find_header(start, options);
  if (!header) {
    skip_file(start.empty() ? "is empty" : explain(start));
    return std::nullopt;
  }
  layout_ = std::make_shared<Layout>(choose_layout(name, input_.is_member(), *header, options));
  ++report_.files;
  for (const std::string& note : layout_->notes) {
    report_.note(note);
  }
  buffer.erase(0, buffer.size() - start.size() + header->bytes);
  return Block{layout_, std::move(buffer), header->lines};
}

/// The options that describe the rows that join_lobster_rows() makes.
ReadOptions BlockReader::open_lobster(const std::string& book) {
  if (std::filesystem::is_regular_file(input_.name())) {
    book_.emplace(book);
  } else {
    book_.emplace(path_, book);
  }
  report_.note("LOBSTER files: times from the messages, prices from the top of the book");
  return {.header = "time,ask,size,bid",
          .symbol = options_.symbol,
          .zone = options_.zone.empty() ? "America/New_York" : options_.zone,
          .time_unit_ns = Duration{1s}.count(),
          .price_decimals = 4};
}

/// A folder or an archive often holds a README, checksums or a list of names beside its data.
void BlockReader::skip_file(std::string_view why) {
  if (!input_.is_member()) {
    throw Error("{}: {}", input_.name(), why);
  }
  file_ended_ = true;
  report_.skip(Skip::kFile, 1, fmt::format("{}: {}", input_.name(), why));
}

void BlockReader::read_rows(std::string& text) {
  text = carried_;
  std::size_t whole = 0;
  for (std::size_t wanted = kBlockBytes; whole == 0 && !file_ended_; wanted += kBlockBytes) {
    if (wanted > LineReader::kMaxLineBytes) {
      throw Error("{}: the row that starts {} has no end within {} bytes; is a quote left open?",
                  input_.name(), shown(text), LineReader::kMaxLineBytes);
    }
    while (text.size() < wanted && !file_ended_) {
      const std::string_view bytes = input_.read();
      file_ended_ = bytes.empty();
      text += bytes;
    }
    if (text.find('\n') == std::string::npos) {
      std::ranges::replace(text, '\r', '\n');  // Excel for the Mac ends lines so.
    }
    whole = file_ended_ ? text.size() : whole_rows_size(text);
  }
  carried_.assign(text, whole);
  text.resize(whole);
  if (book_) {
    join_lobster_rows(text);
  }
}

/// Replaces each message with its time and the first three cells of the same line of the book.
void BlockReader::join_lobster_rows(std::string& text) {
  const auto mismatch = [&] {
    return Error("{}:{}: does not end where its message file does", book_->name(), book_->line());
  };
  std::string joined;
  for (CsvRows messages{text, ','}; messages.next();) {
    const auto book = book_->next();
    if (!book) {
      throw mismatch();
    }
    std::size_t end = 0;
    for (int cell = 0; cell < 3 && end != book->npos; ++cell) {
      end = book->find(',', end + 1);
    }
    fmt::format_to(std::back_inserter(joined), "{},{}\n", messages.cells()[0],
                   book->substr(0, end));
  }
  if (file_ended_ && !book_->next().value_or("").empty()) {
    throw mismatch();
  }
  text = std::move(joined);
}

}  // namespace comove
