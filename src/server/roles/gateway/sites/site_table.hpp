#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "comove/record.pb.h"
#include "comove/site.pb.h"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// What the ledger of a site holds beyond that of any log: the number of its newest part, and how
/// many quotes each line has for each open version. The main log sees only prices, and needs those
/// counts to say whose quotes were late if the version is.
class SiteTable {
 public:
  using Counts = std::map<std::string, std::uint64_t>;

  /// Further lines of one version, which have lost their places anyway, go under the site's name.
  static constexpr std::size_t kMaxCountedLines = 512;

  SiteTable() = default;
  explicit SiteTable(const wire::SiteBookState& state);
  void save(wire::SiteBookState& state) const;

  /// Notes a batch that was stored when `sealed` was the newest sealed version. Does nothing unless
  /// the settings are a site's.
  void take(const std::string& line, const QuoteBatch& batch, Version sealed,
            const wire::Settings& settings);
  void take(const wire::SitePart& part);

  std::int64_t number() const { return number_; }

  /// A restored site that seals before it has heard from the main log may draw numbers that the
  /// main log has passed. It keeps such parts under those, their keys, and sends them under higher
  /// ones. This is what the next part must add, if the main log has `passed_up`.
  std::int64_t shift_past(std::int64_t passed_up) const;
  bool ends_unheard() const { return unheard_from_ != 0; }
  std::int64_t number_of(std::int64_t key) const;
  /// A main log that has that number lacks the parts after this key.
  std::int64_t key_of(std::int64_t number) const;

  /// By line.
  Counts counts(Version version) const;
  /// For each line whose quotes are not all sealed, the last version that they count for.
  const std::map<std::string, Version>& open_until() const { return open_until_; }
  /// For each line that has had late quotes since the last seal, the first version that lacks one.
  const std::map<std::string, Version>& late_from() const { return late_from_; }

  /// What it adds to a checkpoint, at most.
  std::size_t bytes() const { return bytes_; }

 private:
  struct Shift {
    std::int64_t from = 0;
    std::int64_t until = 0;
    std::int64_t by = 0;
  };

  void add(Version version, const std::string& line, std::uint64_t quotes);

  std::size_t bytes_ = 0;
  std::int64_t number_ = 0;
  std::int64_t unheard_from_ = 0;
  Shift shift_;
  std::map<Version, Counts> counts_;
  std::map<std::string, Version> open_until_;
  std::map<std::string, Version> late_from_;
};

}  // namespace comove
