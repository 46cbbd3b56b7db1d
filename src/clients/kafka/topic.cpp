#include "kafka/topic.hpp"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <array>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/bytes/input.hpp"

namespace comove::kafka {
namespace {

using Text = std::array<char, 512>;

template <class T>
auto owned(T* pointer, void (*destroy)(T*)) {
  return std::unique_ptr<T, decltype(destroy)>{pointer, destroy};
}

void set(rd_kafka_conf_t* config, const std::string& name, const std::string& value) {
  Text why{};
  if (rd_kafka_conf_set(config, name.c_str(), value.c_str(), why.data(), why.size()) !=
      RD_KAFKA_CONF_OK) {
    throw Error("{}", why.data());
  }
}

std::string stripped(std::string_view text) {
  return std::string{absl::StripAsciiWhitespace({text.data(), text.size()})};
}

/// No message shows a line, since it may hold a password.
void read_properties(const std::string& path, rd_kafka_conf_t* config) {
  LineReader lines{path};
  while (const auto raw = lines.next()) {
    const std::string line = stripped(without_byte_order_mark(*raw));
    if (line.empty() || line[0] == '#' || line[0] == '!') continue;
    try {
      const std::size_t equals = line.find('=');
      if (equals == line.npos) throw Error("write it as NAME=VALUE");
      set(config, stripped(line.substr(0, equals)), stripped(line.substr(equals + 1)));
    } catch (const Error& error) {
      throw Error("{}:{}: {}", path, lines.line(), error.what());
    }
  }
}

}  // namespace

std::string Place::topic() const {
  const std::size_t slash = url.find('/', kScheme.size());
  if (!url.starts_with(kScheme) || slash == std::string::npos || slash == kScheme.size() ||
      slash + 1 == url.size()) {
    throw Error("write {} as kafka://HOST:PORT,HOST:PORT/TOPIC", shown(url));
  }
  return url.substr(slash + 1);
}

Topic::Topic(const Place& place, rd_kafka_type_t type, const Properties& defaults,
             const Properties& fixed)
    : name_(place.topic()),
      brokers_(
          place.url.substr(kScheme.size(), place.url.size() - kScheme.size() - name_.size() - 1)) {
  auto config = owned(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  set(config.get(), "client.id", "comove");
  set(config.get(), "socket.nagle.disable", "true");
  set(config.get(), "reconnect.backoff.max.ms", "1000");
  for (const auto& [name, value] : defaults) set(config.get(), name, value);
  if (!place.properties.empty()) read_properties(place.properties, config.get());
  for (const auto& [name, value] : fixed) set(config.get(), name, value);
  set(config.get(), "bootstrap.servers", brokers_);
  rd_kafka_conf_set_opaque(config.get(), this);
  rd_kafka_conf_set_log_cb(config.get(), note_log);
  if (type == RD_KAFKA_PRODUCER) rd_kafka_conf_set_dr_msg_cb(config.get(), note_delivery);

  Text why{};
  client_.reset(rd_kafka_new(type, config.get(), why.data(), why.size()));
  if (!client_) throw Error("Kafka: {}", why.data());
  std::ignore = config.release();  // The client has taken it.
  handle_.reset(rd_kafka_topic_new(client(), name_.c_str(), nullptr));
  if (!handle_) throw Error("topic {}: {}", shown(name_), rd_kafka_err2str(rd_kafka_last_error()));
}

std::vector<std::string> Topic::find_leaders(Duration patience) const {
  const rd_kafka_metadata_t* found = nullptr;
  if (const auto error = rd_kafka_metadata(client(), 0, handle(), &found, to_ms(patience))) {
    // They may have moved. librdkafka does not go back to these if one was down at the start.
    rd_kafka_brokers_add(client(), brokers_.c_str());
    const std::string why = trouble();
    throw Error("no Kafka broker answers: {}", why.empty() ? rd_kafka_err2str(error) : why);
  }
  const auto metadata = owned(found, rd_kafka_metadata_destroy);
  const auto error = found->topic_cnt == 1 ? found->topics->err : RD_KAFKA_RESP_ERR__UNKNOWN_TOPIC;
  if (error != 0) throw Error("topic {}: {}", shown(name_), rd_kafka_err2str(error));
  std::vector<std::string> leaders(found->topics->partition_cnt);
  for (const auto& partition : std::span{found->topics->partitions, leaders.size()}) {
    for (const auto& broker : std::span(found->brokers, found->broker_cnt)) {
      if (broker.id != partition.leader || std::cmp_greater_equal(partition.id, leaders.size()))
        continue;
      leaders.at(partition.id) = fmt::format("{}:{}", broker.host, broker.port);
    }
  }
  return leaders;
}

std::optional<bool> Topic::is_compacted() const {
  std::call_once(has_asked_, [this] {
    try {
      is_compacted_ = ask_for_setting("cleanup.policy").find("compact") != std::string::npos;
    } catch (const Error& error) {
      spdlog::warn(
          "topic {} has gaps in its offsets, as from transactions, and Kafka does not say whether "
          "it is compacted: {}. If it is, quotes may be lost unseen; allow DescribeConfigs on it",
          name_, error.what());
    }
  });
  return is_compacted_;
}

std::string Topic::ask_for_setting(const char* name) const {
  constexpr Duration kPatience = 20s;
  const auto queue = owned(rd_kafka_queue_new(client()), rd_kafka_queue_destroy);
  const auto wanted = owned(rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, name_.c_str()),
                            rd_kafka_ConfigResource_destroy);
  std::array resources{wanted.get()};
  rd_kafka_DescribeConfigs(client(), resources.data(), resources.size(), nullptr, queue.get());
  const auto event =
      owned(rd_kafka_queue_poll(queue.get(), to_ms(kPatience)), rd_kafka_event_destroy);
  if (!event) throw Error("no answer came");
  if (rd_kafka_event_error(event.get()) != 0) {
    throw Error("{}", rd_kafka_event_error_string(event.get()));
  }
  std::size_t count = 0;
  const auto* found = rd_kafka_DescribeConfigs_result_resources(
      rd_kafka_event_DescribeConfigs_result(event.get()), &count);
  for (const rd_kafka_ConfigResource_t* resource : std::span{found, count}) {
    if (const auto error = rd_kafka_ConfigResource_error(resource)) {
      throw Error("{}", rd_kafka_err2str(error));
    }
    const auto* entries = rd_kafka_ConfigResource_configs(resource, &count);
    for (const rd_kafka_ConfigEntry_t* entry : std::span{entries, count}) {
      const char* value = rd_kafka_ConfigEntry_value(entry);
      if (value != nullptr && std::string_view{name} == rd_kafka_ConfigEntry_name(entry)) {
        return value;
      }
    }
  }
  throw Error("it has no {}", name);
}

std::string Topic::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

std::string Topic::undelivered() const {
  const std::lock_guard lock(mutex_);
  return undelivered_;
}

void Topic::note_log(const rd_kafka_t* client, int level, const char* /*kind*/, const char* text) {
  constexpr int kWarning = 4;  // As syslog counts.
  spdlog::log(level <= kWarning ? spdlog::level::warn : spdlog::level::info, "Kafka: {}", text);
  if (level > kWarning) return;
  Topic& topic = *static_cast<Topic*>(rd_kafka_opaque(client));
  const std::lock_guard lock(topic.mutex_);
  topic.trouble_ = text;
}

void Topic::note_delivery(rd_kafka_t* /*client*/, const rd_kafka_message_t* message, void* topic) {
  if (message->err == 0) return;
  Topic& self = *static_cast<Topic*>(topic);
  const std::lock_guard lock(self.mutex_);
  self.undelivered_ = rd_kafka_err2str(message->err);
}

}  // namespace comove::kafka
