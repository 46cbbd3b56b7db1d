#include "roles/gateway/lists/run_recall.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "catalog/list_edit.hpp"
#include "comove/record.pb.h"
#include "roles/gateway/lists/list_table.hpp"
#include "roles/gateway/lists/stored_batch.hpp"

namespace comove {
namespace {

/// The loop waits while this much is copied.
constexpr std::size_t kReadBytes = 1 << 20;
/// Some views' last results are a little older than the newest.
constexpr std::int64_t kRecalledSeconds = lists::kRunSeconds + 4;

}  // namespace

RunRecall::RunRecall(log::ReplicatedLog& log, std::int64_t last_key, Done done)
    : log_(log), last_key_(last_key), done_(std::move(done)) {
  start_stream();
}

void RunRecall::start_stream() {
  if (stream_ == ListTable::kStreams) return std::exchange(done_, nullptr)(std::move(runs_));
  read_from(std::max<std::int64_t>(last_key_ - ListTable::first_key(kRecalledSeconds), 0));
}

void RunRecall::read_from(std::int64_t key) {
  reading_ = log_.read_marked(ListTable::stream_at(stream_), key, last_key_, kReadBytes,
                              [this](const log::ReadResult& read) { take(read); });
}

void RunRecall::take(const log::ReadResult& read) {
  wire::Record record;
  for (const log::Record& stored : read.records) {
    invariant(record.ParseFromString(stored.payload), "a stored record parses");
    const StoredBatch batch(record.lists());
    for (const StoredBatch::Result& result : batch.results) {
      if (result.is_edit && !runs_.contains(result.view)) continue;
      Run& run = runs_[result.view];
      if (!result.is_edit) run.bytes.clear();
      run.last_at = run.bytes.size();
      result.append_message(run.bytes);
      run.version = result.version;
      run.definition = result.definition;
      run.decided_at_ns = batch.decided_at_ns;
      run.key = stored.key;
    }
  }
  if (read.more && read.error.empty()) return read_from(read.records.back().key + 1);
  ++stream_;
  start_stream();
}

}  // namespace comove
