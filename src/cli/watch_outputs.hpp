#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cli/result_trail.hpp"
#include "kafka/writer.hpp"
#include "screen/message.hpp"

namespace comove::cli {

/// Writes a view's message, and each of its events. A repeat has the same key.
void write_to_topic(kafka::Writer& writer, const std::string& view, const screen::Message& message);

/// Says that a restore has voided the view's results after that version.
std::string restored_json(Version after);
void write_restored(kafka::Writer& writer, const std::string& view, Version after);

/// A file that says up to which version each view has been passed on, and up to which id alerts.
class PositionFile {
 public:
  /// Throws Error if the file is there and is no position in that cluster.
  PositionFile(std::string path, std::string cluster);

  std::optional<Version> after(const std::string& view) const;
  void advance(const std::string& view, const screen::Message& message);
  void rewind(const std::string& view, Version version);
  /// The view that an empty name has stood for, or empty.
  const std::string& first_view() const { return first_view_; }
  void set_first_view(const std::string& name) { first_view_ = name; }
  ResultTrail& trail(const std::string& view) { return trails_[view]; }
  std::optional<std::int64_t> last_alert() const { return last_alert_; }
  void pass_alert(std::int64_t id);
  /// Has the writer spread its views as the first to write that topic did, and saves that at once.
  void keep_partitions(kafka::Writer& writer);
  bool has_moved() const { return !moved_.empty() || has_passed_alert_; }

  /// A kill or a power cut leaves the old file or the new. It writes only what has moved, so
  /// followers of other views may share the file.
  void save();

 private:
  boost::json::object read() const;
  void move(const std::string& view, Version version);

  std::string path_;
  std::string cluster_;
  std::string first_view_;
  std::map<std::string, std::int64_t> views_;
  std::map<std::string, ResultTrail> trails_;
  std::optional<std::int64_t> last_alert_;
  /// By topic.
  std::map<std::string, std::int32_t> partitions_;
  std::optional<std::string> topic_;
  /// Since it was last saved.
  std::set<std::string> moved_;
  bool has_passed_alert_ = false;
};

}  // namespace comove::cli
