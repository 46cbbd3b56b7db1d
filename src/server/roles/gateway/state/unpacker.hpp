#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "log/replicated_log.hpp"
#include "roles/gateway/ingest/quote_lanes.hpp"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// Unpacks a follower's quotes on lanes while their entries are being synced and committed, which
/// leaves the loop no pass over them. It is a short cut that nothing waits for: the loop itself
/// unpacks whatever is not ready in time.
class Unpacker {
 public:
  /// No more is unpacked ahead while this many quotes wait to be applied.
  static constexpr std::size_t kMaxQuotes = 1 << 20;

  explicit Unpacker(Env& env) : lanes_(env, "unpack") {}

  /// As log::Listener::on_preview.
  bool preview(log::Index index, std::shared_ptr<const std::string> payload);

  /// The entry that is being applied, if it is ready. Call it for every entry.
  std::optional<UnpackedRecord> take(log::Index index, std::string_view payload);

 private:
  struct Job;

  std::multimap<log::Index, std::shared_ptr<Job>> jobs_;
  std::size_t quotes_ = 0;
  QuoteLanes lanes_;
};

}  // namespace comove
