#include "screen/client.hpp"

#include <poll.h>

#include <algorithm>
#include <utility>

#include <boost/asio/connect.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "base/error.hpp"
#include "screen/query.hpp"
#include "screen/rotation.hpp"
#include "screen/transport.hpp"
#include "system/resolve.hpp"
#include "wire/settings.hpp"

namespace comove::screen {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kCheckPeriod = 200ms;
/// A silent connection must also have made no progress for this many checks. They are rare while
/// our own thread is busy, and an answer that we have yet to read is no fault of the publisher.
constexpr int kIdleChecks = Merger::kMaxSilence / kCheckPeriod - 1;
/// Once every publisher has been tried in vain we wait between one and two times this, so that a
/// crowd does not come back in waves.
constexpr Duration kRetryPause = 200ms;

/// A dial that has had no answer for this many checks no longer holds up the other links.
constexpr int kTurnChecks = 2;

bool is_list_view(const Cluster& cluster, const std::string& view) {
  return !view.empty() && wire::find_view(cluster.settings, view) == nullptr;
}

Client::Options checked(const Cluster& cluster, Client::Options options) {
  if (options.publishers.empty()) {
    throw Error("the cluster file lists no publisher");
  }
  if (!options.view.empty() && !wire::is_name(options.view.substr(0, options.view.find('@')))) {
    throw Error("\"{}\" is not the name of a view", options.view);
  }
  options.links = std::clamp<std::size_t>(options.links, 1, options.publishers.size());
  if (is_list_view(cluster, options.view)) {
    const std::vector<Address> all = std::exchange(options.publishers, {});
    std::vector<std::string> addresses(all.size());
    std::ranges::transform(all, addresses.begin(), url_authority);
    for (const std::size_t place : order_for(options.view, addresses)) {
      options.publishers.push_back(all[place]);
    }
    options.first = 0;
  }
  return options;
}

std::vector<std::string> zones_of(const Cluster& cluster, const std::vector<Address>& publishers) {
  std::vector<std::string> zones(publishers.size());
  for (const NodeSpec* node : cluster.with_role(RoleKind::kPublisher)) {
    for (std::size_t i = 0; i < zones.size(); ++i) {
      if (publishers[i].host == node->address.host) zones[i] = node->zone;
    }
  }
  return zones;
}

}  // namespace

/// One attempt at one publisher. Its slot and its pending operations share it.
class Client::Connection : public std::enable_shared_from_this<Connection> {
  /// A completion handler that runs `step` on success, and does nothing once we are closed.
  auto then(auto step) {
    return [this, self = shared_from_this(), step](error_code error, auto&&... values) {
      if (!closed_) {
        error ? fail(error) : step(values...);
      }
    };
  }

 public:
  Connection(Client& client, std::size_t link, Address address, std::string target)
      : client_(client),
        link_(link),
        address_(std::move(address)),
        target_(std::move(target)),
        stream_(tcp::socket{client.env_.io()}, client.env_.client_tls()),
        reader_(*client.options_.expander) {
    if (client.options_.copies == nullptr) return;
    stream_.next_layer().set_gate([this] {
      const bool is_behind = !closed_ && reader_.version() < client_.merger_.covered();
      return is_behind ? client_.options_.copies : nullptr;
    });
  }

  void start() {
    resolve(stream_.get_executor(), address_, then([this](const auto& endpoints) {
              asio::async_connect(stream_.next_layer().socket(), endpoints,
                                  then([this](const auto&) {
                                    has_connected_ = true;
                                    if (client_.note_answer(link_)) secure();
                                  }));
            }));
  }

  /// The client hears no more of it.
  void close() {
    closed_ = true;
    stream_.next_layer().close();
  }

  Message decode(std::string_view text) { return reader_.read(text); }

  /// Call at each check. Says whether nothing has come for kIdleChecks of them.
  bool note_check() {
    // A busy thread runs all its timers in each turn, but looks at only some of its sockets.
    pollfd ready{.fd = stream_.next_layer().socket().native_handle(), .events = POLLIN};
    if (!has_connected_) ready.events = POLLOUT;
    if (!stream_.is_open() && ::poll(&ready, 1, 0) > 0) idle_checks_ = 0;
    return ++idle_checks_ >= kIdleChecks;
  }

  bool has_connected() const { return has_connected_; }
  bool is_queued() const {
    return stream_.next_layer().is_queued() && client_.cluster_.credentials.secured();
  }
  /// Whether the attempt may yet succeed soon, or in its turn.
  bool is_promising() const { return is_queued() || idle_checks_ < kTurnChecks; }

  bool can_probe() const { return stream_.is_open() && !probing_; }

  void probe() {
    probing_ = true;
    stream_.async_write(asio::buffer(kProbe), then([this](std::size_t) { probing_ = false; }));
  }

 private:
  void secure() {
    idle_checks_ = 0;
    stream_.next_layer().call(address_.host);
    stream_.next_layer().async_handshake(then([this] { upgrade(); }));
  }

  void upgrade() {
    idle_checks_ = 0;
    const Credentials& credentials = client_.cluster_.credentials;
    if (credentials.secured()) {
      stream_.set_option(beast::websocket::stream_base::decorator(
          [token = credentials.view_token](beast::websocket::request_type& request) {
            request.set(beast::http::field::authorization, "Bearer " + token);
          }));
    }
    stream_.set_option(deflate_options());
    stream_.read_message_max(kMaxMessageBytes);
    stream_.async_handshake(response_, url_authority(address_), target_, then([this] {
                              client_.probe(link_);
                              read();
                            }));
  }

  void read() {
    idle_checks_ = 0;
    buffer_.clear();
    stream_.async_read(
        buffer_, then([this](std::size_t bytes) {
          client_.receive(link_, {static_cast<const char*>(buffer_.data().data()), bytes});
          read();
        }));
  }

  void fail(error_code error) {
    if (error != beast::websocket::error::upgrade_declined) {
      return client_.drop(link_, error.message());
    }
    const bool our_fault = beast::http::to_status_class(response_.result()) ==
                               beast::http::status_class::client_error &&
                           response_.count(beast::http::field::retry_after) == 0;
    client_.drop(link_, fmt::format("{} {}", response_.result_int(), response_.body()), our_fault);
  }

  Client& client_;
  std::size_t link_;
  Address address_;
  std::string target_;
  WebSocket stream_;
  LeanReader reader_;
  beast::websocket::response_type response_;
  beast::flat_buffer buffer_;
  int idle_checks_ = 0;
  bool has_connected_ = false;
  bool probing_ = false;
  bool closed_ = false;
};

std::vector<Address> publisher_addresses(const Cluster& cluster) {
  std::vector<Address> addresses;
  for (const NodeSpec* node : cluster.with_role(RoleKind::kPublisher)) {
    addresses.push_back({node->address.host, node->http_port});
  }
  return addresses;
}

Client::Client(SystemEnv& env, const Cluster& cluster, Options options, Handlers handlers)
    : env_(env),
      cluster_(cluster),
      options_(checked(cluster, std::move(options))),
      handlers_(std::move(handlers)),
      zones_(zones_of(cluster, options_.publishers)),
      slots_(std::clamp<std::size_t>(2, options_.links, zones_.size())),
      merger_(wire::step_of(cluster.settings), slots_.size(), env.now(), options_.after,
              options_.view),
      timer_(env.every(kCheckPeriod, [this] { check(); })) {
  const std::vector<std::size_t> homes = first_choices(zones_, options_.first, options_.links);
  for (std::size_t link = 0; link < slots_.size(); ++link) {
    slots_[link].publisher = slots_[link].home = homes[number_of(link)];
    link < options_.links ? dial_in_turn(link) : put_aside(link);
  }
}

Client::~Client() {
  for (const Slot& slot : slots_) {
    if (slot.connection) {
      slot.connection->close();
    }
  }
}

void Client::dial_in_turn(std::size_t link) {
  const auto is_calling = [](const Slot& other) {
    return other.connection && other.connection->is_promising();
  };
  slots_[link].is_held =
      std::ranges::none_of(slots_, &Slot::is_up) && std::ranges::any_of(slots_, is_calling);
  if (!slots_[link].is_held) dial(link);
}

void Client::dial_held() {
  for (std::size_t link = 0; link < slots_.size(); ++link) {
    if (slots_[link].is_held) dial_in_turn(link);
  }
}

/// After an outage, screens would otherwise stay with whichever publisher was back first.
bool Client::note_answer(std::size_t link) {
  const auto is_away = [](const Slot& each) { return each.publisher != each.home; };
  Slot& slot = slots_[link];
  const bool starts_afresh = std::exchange(slot.is_adrift, false) && is_away(slot) &&
                             std::ranges::none_of(slots_, [&](const Slot& other) {
                               return &other != &slot && other.connection && is_away(other);
                             });
  if (!starts_afresh) return true;
  std::exchange(slot.connection, nullptr)->close();
  for (std::size_t each = 0; each < slots_.size(); ++each) {
    Slot& other = slots_[each];
    if (other.connection || other.is_unused) continue;
    other = {.publisher = other.home,
             .home = other.home,
             .retry = env_.after(retry_pause(), [this, each] { dial_in_turn(each); })};
  }
  return false;
}

Duration Client::retry_pause() {
  return kRetryPause + Duration(env_.entropy() % kRetryPause.count());
}

void Client::set_up(std::size_t link, bool is_up) {
  const auto is_number_up = [&] {
    return slots_.size() > options_.links ? std::ranges::any_of(slots_, &Slot::is_up)
                                          : slots_[link].is_up;
  };
  const bool was_up = is_number_up();
  slots_[link].is_up = is_up;
  if (was_up != is_number_up() && handlers_.on_link) handlers_.on_link(number_of(link), is_up);
}

bool Client::is_trying_two() const {
  return slots_.size() > options_.links && std::ranges::none_of(slots_, &Slot::is_unused);
}

void Client::try_second() {
  const std::size_t link = slots_[0].is_unused ? 0 : 1;
  const std::vector<std::size_t> taken = taken_beside(link);
  slots_[link].is_unused = false;
  slots_[link].publisher = next_publisher(zones_, taken.front(), taken, 0);
  dial(link);
}

void Client::put_aside(std::size_t link) {
  Slot& slot = slots_[link];
  if (slot.connection) slot.connection->close();
  set_up(link, false);
  slot = {.home = slot.home, .is_unused = true};
  merger_.put_aside(link);
}

void Client::dial(std::size_t link) {
  Query query{{"cluster", cluster_.id}, {"settings", "true"}};
  if (!merger_.view().empty()) query.emplace_back("view", merger_.view());
  if (const auto covered = merger_.covered()) {
    query.emplace_back("after", std::to_string(count(*covered)));
  }
  if (options_.lean) query.emplace_back("lean", "true");
  if (options_.groups_first) query.emplace_back("groups_first", "true");
  if (const auto graphs = merger_.graphs_covered()) {
    query.emplace_back("graphs_after", std::to_string(count(*graphs)));
  }
  if (number_of(link) > 0) query.emplace_back("spare", "true");
  Slot& slot = slots_[link];
  merger_.dialing(link, read_clock());
  slot.connection = std::make_shared<Connection>(*this, link, options_.publishers[slot.publisher],
                                                 target_of("/v1/stream", query));
  slot.connection->start();
}

void Client::receive(std::size_t link, std::string_view text) {
  Message message;
  try {
    message = slots_[link].connection->decode(text);
  } catch (const Error& error) {
    return drop(link, error.what());
  }
  notice_pause();
  Slot& slot = slots_[link];
  slot.failures = 0;
  if (!slot.is_up) {
    set_up(link, true);
    dial_held();
  }
  failed_.clear();
  refusal_.reset();
  const bool is_settings = message.type != Message::Type::kResult && !message.view.empty();
  if (handlers_.on_arrival && !is_settings) {
    handlers_.on_arrival(number_of(link), options_.publishers[slot.publisher], text, message);
  }
  const Instant judged = read_clock();
  const std::vector<std::string> move_to = std::move(message.move_to);
  for (Message& shown : merger_.receive(link, std::move(message), judged)) {
    // The handler may have taken long over the skip before a result.
    if (shown.type == Message::Type::kResult) {
      shown.age += read_clock() - judged;
      shown.late = shown.age > kLateAfter;
      if (is_trying_two()) put_aside(1 - link);
    }
    handlers_.on_message(shown);
  }
  if (merger_.is_astray(link)) {
    drop(link, "another view is its first");
  } else if (merger_.misses_graphs(link)) {
    drop(link, "it has begun at a later version");
  } else if (!move_to.empty() && !is_trying_two() && merger_.may_leave(link, judged)) {
    move(link, move_to);
  }
}

std::vector<std::size_t> Client::taken_beside(std::size_t link) const {
  std::vector<std::size_t> taken;
  for (const Slot& other : slots_) {
    if (&other != &slots_[link] && !other.is_unused) taken.push_back(other.publisher);
  }
  return taken;
}

void Client::move(std::size_t link, const std::vector<std::string>& addresses) {
  std::vector<std::size_t> advised;
  for (const std::string& address : addresses) {
    const auto found = std::ranges::find(options_.publishers, address, url_authority);
    if (found != options_.publishers.end()) advised.push_back(found - options_.publishers.begin());
  }
  Slot& slot = slots_[link];
  const auto next = advised_publisher(zones_, slot.publisher, taken_beside(link), advised);
  if (!next) return;
  slot.connection->close();
  slot.publisher = *next;
  dial(link);
  if (handlers_.on_move) handlers_.on_move();
}

void Client::drop(std::size_t link, std::string_view reason, bool refused) {
  // While nothing is new, only a second link can show that the first alone has fallen behind.
  if (is_trying_two() && !merger_.lacks_news(1 - link)) return put_aside(link);
  Slot& slot = slots_[link];
  const bool was_listening = slot.connection->has_connected();
  std::exchange(slot.connection, nullptr)->close();
  merger_.closed(link);
  set_up(link, false);
  const std::size_t publishers = options_.publishers.size();
  const Address& failed = options_.publishers[slot.publisher];
  failed_.insert(slot.publisher);
  if (refused) {
    refusal_ = {failed, std::string{reason}};
  }
  slot.publisher = next_publisher(zones_, slot.publisher, taken_beside(link), ++slot.failures);
  const bool all_tried = slot.failures > publishers - options_.links;
  slot.is_adrift = all_tried && !was_listening && !is_trying_two();
  slot.awaits_log = all_tried && slots_.size() == 2 && merger_.lacks_log(1 - link);
  const Duration pause =
      (all_tried ? retry_pause() : 0s) + (slot.awaits_log ? Merger::kStalePatience : 0s);
  slot.retry = env_.after(pause, [this, link] { dial_in_turn(link); });
  dial_held();
  if (!handlers_.on_close) {
    return;
  }
  if (refusal_ && failed_.size() == publishers) {
    const auto [refuser, why] = *refusal_;
    return handlers_.on_close(refuser, why, true);
  }
  handlers_.on_close(failed, reason, false);
}

/// A list view's screens would otherwise be spread over all publishers, which must all hear it.
void Client::go_home_after_outage(std::size_t link) {
  Slot& slot = slots_[link];
  if (!slot.awaits_log || merger_.lacks_log(1 - link)) return;
  slot.awaits_log = slot.is_adrift = false;
  if (slots_[1 - link].publisher != slot.home) slot.publisher = slot.home;
  slot.retry = env_.after(retry_pause(), [this, link] { dial_in_turn(link); });
}

void Client::probe(std::size_t link) {
  Connection& connection = *slots_[link].connection;
  if (connection.can_probe() && merger_.take_probe(link, read_clock())) {
    connection.probe();
  }
}

Instant Client::read_clock() {
  unseen_pauses_ += std::exchange(wall_lead_, WallLead(env_)).gained(env_);
  return env_.now() + unseen_pauses_;
}

void Client::notice_pause() {
  const Instant now = read_clock();
  if (now - std::exchange(ran_at_, now) > kStaleMargin) merger_.note_pause(now);
}

void Client::check() {
  notice_pause();
  const Instant now = read_clock();
  const bool has_spare = options_.publishers.size() > options_.links;
  for (std::size_t link = 0; link < slots_.size(); ++link) {
    if (!slots_[link].connection) {
      go_home_after_outage(link);
      continue;
    }
    if (slots_[link].connection->is_queued()) merger_.queued(link);
    if (slots_[link].connection->note_check() && merger_.is_silent(link, now)) {
      drop(link, "it went silent");
    } else if (has_spare && merger_.should_move(link, now)) {
      drop(link, "it is stale");
    } else if (slots_.size() > options_.links && !is_trying_two() &&
               merger_.is_in_doubt(link, now)) {
      try_second();
    } else {
      probe(link);
    }
  }
  dial_held();
  if (const auto last = merger_.overdue_after(now);
      last && slots_.size() > options_.links && !is_trying_two() &&
      std::ranges::any_of(slots_, &Slot::is_up) && std::exchange(tried_after_, last) != last) {
    try_second();
  }
  if (const auto stale = merger_.check(now)) {
    handlers_.on_message(*stale);
  }
}

}  // namespace comove::screen
