#include "cli/watch_outputs.hpp"

#include <dirent.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/json/parse.hpp>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/error.hpp"
#include "cli/collection.hpp"
#include "screen/json.hpp"

namespace comove::cli {

namespace json = boost::json;

namespace {

/// The parts of a position file that have an entry for each view.
constexpr std::array kTables{"views", "marks", "logs", "partitions"};

void write(kafka::Writer& writer, const std::string& view, const std::string& key,
           std::string text) {
  text.insert(1, fmt::format(R"("for":{},)", screen::compact(view.c_str())));
  writer.write(view, fmt::format("{}/{}", view, key), text);
}

}  // namespace

std::string restored_json(Version after) {
  return fmt::format(R"({{"type":"restored","after":{}}})", count(after));
}

void write_restored(kafka::Writer& writer, const std::string& view, Version after) {
  write(writer, view, fmt::format("restored/{}", count(after)), restored_json(after));
}

void write_to_topic(kafka::Writer& writer, const std::string& view,
                    const screen::Message& message) {
  using Type = screen::Message::Type;
  std::string key = fmt::format("{}/{}", to_string(message.type), count(message.from));
  if (message.type == Type::kSkipped) key += fmt::format("-{}", count(message.to));
  if (message.type == Type::kStale) key += "/" + message.reason;
  write(writer, view, key, screen::encode(message));
  if (message.type != Type::kResult) return;
  json::object head = screen::head_of(message);
  if (!head.contains("events")) return;
  for (json::value& event : head["events"].as_array()) {
    event.as_object()["type"] = "event";
    write(writer, view,
          fmt::format("event/{}/{}/{}", count(message.from), event.at("kind").as_string().c_str(),
                      screen::compact(event.at("id"))),
          screen::compact(event));
  }
}

PositionFile::PositionFile(std::string path, std::string cluster)
    : path_(std::move(path)), cluster_(std::move(cluster)) {
  const json::object saved = read();
  try {
    for (const auto& [view, version] : saved.at("views").as_object()) {
      views_[view] = version.as_int64();
    }
    for (const auto& [view, marks] : saved.at("marks").as_object()) {
      trails_[view] = {marks.as_array(), cell_of(saved.at("logs").as_object(), view)};
    }
    first_view_ = cell_of(saved, "first_view");
    if (saved.contains("alert")) last_alert_ = saved.at("alert").as_int64();
    for (const auto& [topic, count] : saved.at("partitions").as_object()) {
      partitions_[topic] = count.to_number<std::int32_t>();
    }
  } catch (const std::exception&) {
    throw Error("{} is no position that `comove watch` has saved", path_);
  }
  save();
}

json::object PositionFile::read() const {
  json::object saved{{"cluster", cluster_}, {"views", json::object{}}, {"marks", json::object{}}};
  if (std::filesystem::exists(path_) && !std::filesystem::is_empty(path_)) {
    std::ifstream file{path_};
    boost::system::error_code ignored;
    const json::value found = json::parse(std::string{std::istreambuf_iterator{file}, {}}, ignored);
    saved = found.is_object() ? found.get_object() : json::object{};
  }
  saved.emplace("logs", json::object{});
  saved.emplace("partitions", json::object{});
  const auto is_table = [&](const char* key) { return saved[key].is_object(); };
  if (!saved["cluster"].is_string() || !std::ranges::all_of(kTables, is_table)) {
    throw Error("{} is no position that `comove watch` has saved", path_);
  }
  if (const std::string cluster = cell_of(saved, "cluster"); cluster != cluster_) {
    throw Error("{} is a position in another cluster, {}", path_, cluster);
  }
  return saved;
}

std::optional<Version> PositionFile::after(const std::string& view) const {
  const auto found = views_.find(view);
  return found != views_.end() ? std::optional{to_version(found->second)} : std::nullopt;
}

void PositionFile::advance(const std::string& view, const screen::Message& message) {
  if (message.type == screen::Message::Type::kResult) trails_[view].add(message);
  move(view, message.to);
}

void PositionFile::rewind(const std::string& view, Version version) {
  trails_[view].drop_after(version);
  move(view, version);
}

void PositionFile::move(const std::string& view, Version version) {
  views_[view] = count(version);
  moved_.insert(view);
}

void PositionFile::pass_alert(std::int64_t id) {
  last_alert_ = id;
  has_passed_alert_ = true;
}

void PositionFile::keep_partitions(kafka::Writer& writer) {
  topic_ = writer.topic();
  if (partitions_.contains(*topic_)) writer.keep_to(partitions_[*topic_]);
  partitions_[*topic_] = writer.partitions();
  save();
}

void PositionFile::save() {
  // The file itself is replaced, so its folder holds the lock.
  const std::string folder = std::filesystem::absolute(path_).parent_path();
  const std::unique_ptr<DIR, int (*)(DIR*)> lock{opendir(folder.c_str()), closedir};
  if (!lock || flock(dirfd(lock.get()), LOCK_EX) != 0) {
    throw Error("cannot write {}: {}", path_, std::strerror(errno));
  }
  json::object saved = read();
  for (const std::string& view : moved_) {
    saved["views"].as_object()[view] = views_.at(view);
    saved["marks"].as_object()[view] = trails_[view].marks();
    saved["logs"].as_object()[view] = trails_[view].log();
    if (view.empty()) saved["first_view"] = first_view_;
  }
  if (topic_) saved["partitions"].as_object()[*topic_] = partitions_.at(*topic_);
  if (has_passed_alert_) saved["alert"] = *last_alert_;
  const std::string text = screen::compact(saved) + "\n";
  const std::string draft = path_ + ".new";
  const std::unique_ptr<FILE, int (*)(FILE*)> file{std::fopen(draft.c_str(), "w"), std::fclose};
  if (!file || std::fputs(text.c_str(), file.get()) < 0 || std::fflush(file.get()) != 0 ||
      fsync(fileno(file.get())) != 0 || std::rename(draft.c_str(), path_.c_str()) != 0) {
    throw Error("cannot write {}: {}", path_, std::strerror(errno));
  }
  moved_.clear();
  has_passed_alert_ = false;
}

}  // namespace comove::cli
