#include "files/blocks.hpp"

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/checks/last_row.hpp"
#include "files/describe/describe.hpp"
#include "files/read/batch.hpp"
#include "files/read/file_name.hpp"
#include "files/read/header.hpp"
#include "files/read/headings.hpp"

namespace comove {
namespace {

/// Beside its quotes, a folder often has a description of them: one JSON document, on one line or
/// on many.
bool holds_messages(std::string_view start, const Input& input) {
  if (input.types() != nullptr || !is_json_lines(start)) return false;
  const std::size_t end = std::min(start.find('\n', start.find('{')), start.size());
  const std::string_view first = start.substr(0, end);
  if (first.find_last_of("{[,") == first.find_last_not_of(" \t\r")) return false;
  return !input.is_member() || is_json_lines(start.substr(end)) || !input.name().ends_with(".json");
}

}  // namespace

BlockReader::BlockReader(const std::filesystem::path& path, const ReadOptions& options,
                         ReadReport& report)
    : path_(path),
      options_(options),
      report_(report),
      input_(path, [&report](const std::string& what) { report.skip(Skip::kMember, 1, what); }) {}

std::optional<Block> BlockReader::next(std::string buffer) {
  if (!file_ended_) {
    read_rows(buffer, false);
    judge_last_row(buffer);
    return Block{layout_, std::move(buffer), std::nullopt, file_ended_};
  }
  while (input_.next_file()) {
    if (auto block = open_file(buffer)) {
      return block;
    }
  }
  return std::nullopt;
}

void BlockReader::check_split_list() const {
  if (split_list_.empty() || !has_unadjusted_) return;
  throw Error(
      "{}: lists splits; give that file to --splits, or --prices adjusted if they have been taken "
      "out of the prices",
      split_list_);
}

std::optional<Block> BlockReader::open_file(std::string& buffer) {
  const std::string& name = input_.name();
  const auto note_copy = [&](const std::string& original) {
    report_.note(fmt::format("{} repeats {}, whose rows are read once", name, original));
  };
  if (const auto copy = options_.copies.find({++files_, name}); copy != options_.copies.end()) {
    note_copy(copy->second);
    return std::nullopt;
  }
  if (is_lobster_book(name)) {
    if (!input_.is_member()) {
      throw Error("{}: a LOBSTER book has no times; give its message file, or their folder", name);
    }
    return std::nullopt;
  }
  if (std::error_code unused;
      input_.is_member() && (std::filesystem::path{name}.filename() == Symbology::kFileName ||
                             std::filesystem::equivalent(name, options_.splits, unused))) {
    return std::nullopt;
  }
  book_.reset();
  json_.reset();
  carried_.clear();
  file_ended_ = false;
  const auto book = lobster_book_name(name);
  ReadOptions options = book ? open_lobster(*book) : options_;
  read_rows(buffer, true);
  if (json_) {
    for (std::string more; !json_->has_columns() && !file_ended_; buffer += more) {
      read_rows(more, false);
    }
    if (!json_->has_columns()) {
      if (std::exchange(has_torn_message_, false)) hold_from(std::nullopt);
      return std::nullopt;
    }
    json_->describe(options);
  }
  const std::string_view start = without_byte_order_mark(buffer);
  const TableTypes* types = input_.types();
  if (types != nullptr) options.separator = ',';
  auto header = find_header(name, start, options);
  if (!header) {
    pass_over(start, options);
    return std::nullopt;
  }
  if (types != nullptr) header->types = *types;
  Layout layout = describe_table(name, input_.is_member(), *header, options);
  layout.number = files_;
  has_unadjusted_ |= !layout.is_adjusted();
  check_split_list();
  if (layout.schema.has_daily_ids && input_.is_member() && std::filesystem::exists(path_)) {
    layout.symbology = symbology_beside(name);
  }
  if (json_) layout.row_lines = json_->lines();
  layout_ = std::make_shared<Layout>(std::move(layout));
  buffer.erase(0, buffer.size() - start.size() + header->bytes);
  std::uint64_t lines = header->lines;
  if (const auto copy = input_.is_member() ? copies_.take(*layout_, buffer, file_ended_, options)
                                           : std::nullopt) {
    note_copy(copy->of);
    if (!copy->lines) {
      file_ended_ = true;
      return std::nullopt;
    }
    lines = std::max(lines, *copy->lines);
    pass_lines(buffer, lines - header->lines);
  }
  judge_last_row(buffer);
  return Block{layout_, std::move(buffer), lines, file_ended_};
}

/// A folder or an archive often holds a README, checksums or a list of names beside its data.
void BlockReader::pass_over(std::string_view start, const ReadOptions& options) {
  const std::string& name = input_.name();
  const bool is_table = input_.types() != nullptr;
  const std::string why = fmt::format("{}: {}", name, why_no_header(name, start, options));
  const bool is_split_list = lists_splits(name, start, options);
  if (!input_.is_member() || has_rows_of_prices(start, options, is_table && !is_split_list)) {
    throw Error("{}{}", why,
                input_.is_member() && is_table ? ", or move it away if it holds no quotes" : "");
  }
  if (options.jumps != JumpRule::kKeep && options.prices != PriceKind::kAdjusted &&
      options.splits.empty() && is_split_list) {
    split_list_ = name;
  }
  check_split_list();
  file_ended_ = true;
  report_.skip(Skip::kFile, 1, why);
}

void BlockReader::pass_lines(std::string& text, std::uint64_t lines) {
  std::size_t passed = 0;
  while (lines > 0) {
    if (const std::size_t end = text.find('\n', passed); end != std::string::npos) {
      passed = end + 1;
      --lines;
    } else if (file_ended_) {
      return text.clear();
    } else {
      read_rows(text, false);
      passed = 0;
    }
  }
  text.erase(0, passed);
}

std::shared_ptr<const Symbology> BlockReader::symbology_beside(const std::string& file) {
  std::filesystem::path list{file};
  list.replace_filename(Symbology::kFileName);
  if (list != symbology_name_) {
    symbology_ = Symbology::load(path_, list);
    symbology_name_ = list;
  }
  return symbology_;
}

/// The options that describe the rows that join_lobster_rows() makes.
ReadOptions BlockReader::open_lobster(const std::string& book) {
  if (std::filesystem::is_regular_file(input_.name())) {
    book_.emplace(book);
  } else {
    book_.emplace(path_, book);
  }
  report_.note("LOBSTER files: times from the messages, prices from the top of the book");
  return {{.header = "time,ask,size,bid",
           .symbol = options_.symbol,
           .date_pattern = R"(_(\d{4}-\d\d-\d\d)_[^/]*$)",
           .zone = options_.zone.empty() ? "America/New_York" : options_.zone,
           .time_unit_ns = Duration{1s}.count(),
           .row_order = RowOrder::kOldestFirst,
           .price_decimals = 4}};
}

void BlockReader::read_rows(std::string& text, bool is_start) {
  // A file's separator is known only from its first block.
  const std::string_view separators =
      is_start || book_ || json_ ? ",;\t| " : std::string_view{&layout_->separator, 1};
  text = carried_;
  std::size_t whole = 0;
  for (std::size_t wanted = kBlockBytes; whole == 0 && !file_ended_; wanted += kBlockBytes) {
    if (wanted > LineReader::kMaxLineBytes && json_) {
      throw Error(
          "{}: has a line of JSON of over {} bytes; give each quote one, as `jq -c '.[]'` does",
          input_.name(), LineReader::kMaxLineBytes);
    }
    if (wanted > LineReader::kMaxLineBytes) {
      throw Error("{}: the row that starts {} has no end within {} bytes; is a quote left open?",
                  input_.name(), shown(text), LineReader::kMaxLineBytes);
    }
    while (text.size() < wanted && !file_ended_) {
      const std::string_view bytes = input_.read();
      file_ended_ = bytes.empty();
      text += bytes;
    }
    end_lines_with_lf(text);
    if (is_start && !json_ && holds_messages(text, input_)) {
      json_.emplace(input_.name(), options_, report_);
    }
    if (file_ended_ || (is_start && !is_text(text))) {
      whole = text.size();
    } else {
      whole = json_ ? text.rfind('\n') + 1 : whole_rows_size(text, separators);
    }
  }
  carried_.assign(text, whole);
  text.resize(whole);
  if (book_) {
    join_lobster_rows(text);
  } else if (json_) {
    convert_json(text);
  }
}

void BlockReader::convert_json(std::string& text) {
  const std::string_view last = std::string_view{text}.substr(text.rfind('\n') + 1);
  if (options_.may_be_unfinished && last.find_first_not_of(" \t\r") != last.npos &&
      !json_->is_whole(last)) {
    report_.skip(Skip::kUnfinished, 1, fmt::format("{}: {}", input_.name(), shown(last)));
    text.resize(text.size() - last.size());
    has_torn_message_ = true;
  }
  std::string rows;
  json_->convert(text, rows);
  text = std::move(rows);
}

void BlockReader::hold_from(std::optional<UnixNanos> time) {
  // With no time to go by, the row of one file may come before any row of the others.
  if (!time && input_.is_member()) time = UnixNanos::min();
  if (time) report_.unfinished_at = std::min(report_.unfinished_at.value_or(*time), *time);
}

std::optional<UnixNanos> BlockReader::last_time_in(std::string_view rows) const {
  const Batch batch = parse_batch(*layout_, rows, options_, BatchOrder::kAsWritten);
  return batch.quotes.empty() ? std::nullopt : std::optional{batch.quotes.back().time};
}

void BlockReader::judge_last_row(std::string& text) {
  if (std::exchange(has_torn_message_, false)) hold_from(last_time_in(text));
  if (!options_.may_be_unfinished || text.empty() || text.ends_with('\n') || text.ends_with('\r')) {
    return;
  }
  const std::size_t whole = text.rfind('\n') + 1;
  const std::string_view before = std::string_view{text}.substr(0, whole);
  const std::string_view row = std::string_view{text}.substr(whole);
  const auto has_grown = [this] {
    return std::filesystem::is_regular_file(path_) &&
           std::filesystem::file_size(path_) != input_.bytes_total();
  };
  const bool is_redirected = path_ == "-" && std::filesystem::is_regular_file("/dev/stdin");
  const Batch last = parse_batch(*layout_, row, options_, BatchOrder::kAsWritten);
  if (looks_cut(*layout_, before, row, options_) ||
      is_being_written(is_redirected ? "/dev/stdin" : input_.name()) || has_grown()) {
    report_.skip(Skip::kUnfinished, 1, fmt::format("{}: {}", input_.name(), shown(row)));
    const bool has_whole_time = !last.quotes.empty() && layout_->time + 1 != layout_->width();
    hold_from(has_whole_time ? last.quotes.back().time : last_time_in(before));
    text.resize(whole);
  } else if (!last.quotes.empty()) {
    const Quote& quote = last.quotes.back();
    report_.open_rows.push_back({std::string{last.listings[index(quote.symbol)].symbol()},
                                 quote.time, last_ratio(*layout_, row)});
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
