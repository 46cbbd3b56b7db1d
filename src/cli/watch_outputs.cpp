#include "cli/watch_outputs.hpp"

#include <unistd.h>

#include <boost/json/parse.hpp>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/error.hpp"
#include "screen/json.hpp"

namespace comove::cli {

namespace json = boost::json;

namespace {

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

PositionFile::PositionFile(std::string path, const std::string& cluster)
    : path_(std::move(path)), cluster_(cluster) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_empty(path_)) {
    std::ifstream file{path_};
    try {
      const json::value saved = json::parse(std::string{std::istreambuf_iterator{file}, {}});
      cluster_ = saved.at("cluster").as_string();
      for (const auto& [view, version] : saved.at("views").as_object()) {
        views_[view] = version.as_int64();
      }
      for (const auto& [view, marks] : saved.at("marks").as_object()) {
        trails_[view] = ResultTrail{marks.as_array()};
      }
      if (saved.as_object().contains("alert")) last_alert_ = saved.at("alert").as_int64();
    } catch (const std::exception&) {
      throw Error("{} is no position that `comove watch` has saved", path_);
    }
  }
  if (cluster_ != cluster) throw Error("{} is a position in another cluster, {}", path_, cluster_);
  save();
}

std::optional<Version> PositionFile::after(const std::string& view) const {
  const json::value* version = views_.if_contains(view);
  return version != nullptr ? std::optional{to_version(version->as_int64())} : std::nullopt;
}

void PositionFile::advance(const std::string& view, const screen::Message& message) {
  views_[view] = count(message.to);
  if (message.type == screen::Message::Type::kResult) trails_[view].add(message);
  has_moved_ = true;
}

void PositionFile::rewind(const std::string& view, Version version) {
  views_[view] = count(version);
  trails_[view].drop_after(version);
  has_moved_ = true;
}

void PositionFile::pass_alert(std::int64_t id) {
  last_alert_ = id;
  has_moved_ = true;
}

void PositionFile::save() {
  json::object saved{{"cluster", cluster_}, {"views", views_}};
  json::object& marks = saved["marks"].emplace_object();
  for (const auto& [view, trail] : trails_) marks[view] = trail.marks();
  if (last_alert_) saved["alert"] = *last_alert_;
  const std::string text = screen::compact(saved) + "\n";
  const std::string draft = path_ + ".new";
  const std::unique_ptr<FILE, int (*)(FILE*)> file{std::fopen(draft.c_str(), "w"), std::fclose};
  if (!file || std::fputs(text.c_str(), file.get()) < 0 || std::fflush(file.get()) != 0 ||
      fsync(fileno(file.get())) != 0 || std::rename(draft.c_str(), path_.c_str()) != 0) {
    throw Error("cannot write {}: {}", path_, std::strerror(errno));
  }
  has_moved_ = false;
}

}  // namespace comove::cli
