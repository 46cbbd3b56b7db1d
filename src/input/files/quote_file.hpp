#pragma once

#include <filesystem>
#include <memory>

#include "base/quote_source.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// A file's quotes in time order. Those with equal times keep the file's order.
class QuoteFile : public QuoteSource {
 public:
  /// Complete from the start, or with ReadOptions::in_order once next() has reached the end.
  virtual const ReadReport& report() const = 0;
};

/// Opens a file, an archive or a folder of quotes. Unless `options.in_order` is set, it reads the
/// whole input before it returns, so that a mistake on the last line stops a job before it starts.
/// Throws Error with the file, line, cause and remedy, also if there is no quote at all.
std::unique_ptr<QuoteFile> open_quote_file(const std::filesystem::path& path,
                                           const ReadOptions& options = {});

}  // namespace comove
