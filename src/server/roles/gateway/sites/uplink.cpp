#include "roles/gateway/sites/uplink.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/line_owners.hpp"
#include "roles/gateway/sites/site_service.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Duration kPulsePeriod = 20ms;
/// Parts wait in the log, not in the link, while the link has more than this to send.
constexpr std::size_t kMaxBacklogBytes = 4 << 20;
constexpr std::size_t kPageBytes = 1 << 20;
/// The pause after a read that gave nothing to send.
constexpr Duration kRereadPause = 250ms;
/// Parts that no replica has sent for this long are taken to be lost to all of them.
constexpr Duration kGapPatience = 10s;
constexpr Duration kNoticeableDelay = 2s;

std::string advice_on_other_disks(const std::string& site) {
  return fmt::format(
      "its gateways started empty, or on other disks. Give them back their data, or go on without "
      "it by `comove retire {}`",
      line_of_site(site));
}

}  // namespace

std::unique_ptr<SiteUplink> SiteUplink::of(Env& env, const Cluster& cluster, const NodeSpec& spec,
                                           log::ReplicatedLog& log, const Ledger& committed) {
  if (cluster.site.empty()) return nullptr;
  return std::make_unique<SiteUplink>(env, cluster, spec, log, committed);
}

SiteUplink::SiteUplink(Env& env, const Cluster& cluster, const NodeSpec& spec,
                       log::ReplicatedLog& log, const Ledger& committed)
    : env_(env),
      cluster_(cluster),
      log_(log),
      committed_(committed),
      level_at_(env.now()),
      name_(spec.name),
      ticker_(env.after(kPulsePeriod, [this] { tick(); })) {
  dial();
}

void SiteUplink::dial() {
  const bool is_drill = log_.roster().lineage().restore().is_drill();
  if (std::exchange(dials_as_drill_, is_drill) == is_drill && gateways_) return;
  const Cluster main = cluster_.at_site({});
  wire::Hello hello = main.hello(name_, wire::Hello::SITE);
  hello.set_site(cluster_.site + std::string(is_drill ? kDrillMark : ""));
  receipts_.clear();
  claims_.clear();
  gateways_.emplace(env_, main.addresses(RoleKind::kGateway), hello,
                    [this](std::size_t rank) { return add_gateway(rank); });
  retarget();
}

void SiteUplink::set_leader(Leader* leader) {
  dial();
  leader_ = leader;
  confirming_.reset();
  has_taken_claims_ = false;
  claimed_at_.reset();
  Splits::Stored splits;
  splits_.save(splits);
  for (wire::Split& split : splits) log_split(std::move(split));
  retarget();
  // A version may have been waiting for a pulse all through the election.
  if (leader_ != nullptr) ticker_ = env_.after(0s, [this] { tick(); });
}

Dialer::Handlers SiteUplink::add_gateway(std::size_t rank) {
  const auto on_close = [this, rank](std::string_view reason) {
    // Why the leader would not go on says more than why a follower cannot be reached.
    if (receipts_.erase(rank) > 0 || !trouble_.starts_with(kRefusedPrefix)) trouble_ = reason;
    claims_.erase(rank);
    retarget();
  };
  const auto on_message = [this, rank](wire::Message& message) {
    if (message.site().has_receipt()) {
      take_receipt(rank, message.site().receipt());
    } else if (message.feed().has_split()) {
      take_split(message.feed().split());
    } else if (message.site().has_claims()) {
      require_valid(message.site().claims());
      claims_[rank] = message.site().claims();
      has_taken_claims_ = false;
      exchange_claims();
      inform_leader();
    }
  };
  return {.on_message = on_message, .on_close = on_close};
}

void SiteUplink::take_receipt(std::size_t gateway, const wire::SiteReceipt& receipt) {
  const std::uint32_t format = std::max(receipt.format(), wire::kFirstActiveFormat);
  if (receipt.leads() && format < committed_.format()) {
    // It was restored to before an upgrade, and its gateways might misread this site's prices.
    receipts_.erase(gateway);
    trouble_ = fmt::format("it is back in format {}: run `comove upgrade finish`", format);
  } else if (receipt.leads()) {
    wire::validate(receipt.settings());
    receipts_[gateway] = receipt;
  } else {
    receipts_.erase(gateway);
    claims_.erase(gateway);
    trouble_ = "no gateway leads";
  }
  retarget();
}

void SiteUplink::take_split(const wire::Split& split) {
  const wire::Split* known = splits_.find(split);
  if (known != nullptr && known->stated_ns() >= split.stated_ns()) return;
  splits_.put(split);
  log_split(split);
}

void SiteUplink::log_split(wire::Split split) {
  split.set_replaces(true);
  if (leader_ != nullptr) leader_->take(split);
}

void SiteUplink::retarget() {
  const auto newest =
      std::ranges::max_element(receipts_, {}, [](const auto& each) { return each.second.term(); });
  const std::optional<Target> before = std::exchange(target_, std::nullopt);
  if (newest != receipts_.end()) {
    known_as_ = newest->second.log();
    main_step_s_ = newest->second.settings().step_s();
    // Only the leader is sure to know all the site's lines. The others wait until it is taken back.
    if (known_as_ == kGoneLog && leader_ != nullptr) {
      if (claims_.contains(newest->first)) leader_->take(claims_.at(newest->first));
      if (disputed_line().empty()) known_as_ = 0;
    }
    passed_up_ = newest->second.number();
    if (!is_refused()) target_ = {newest->first, newest->second.term()};
  }
  if (target_ != before) {
    reading_.reset();
    sent_ = 0;
    has_taken_claims_ = false;
    claimed_at_.reset();
    exchange_claims();
  }
  inform_leader();
  if (!target_) return;
  if (std::exchange(acknowledged_, newest->second.number()) != acknowledged_ || target_ != before) {
    gap_since_.reset();
    read_again_at_ = {};
  }
  // Another replica may have been quicker.
  sent_ = std::max(sent_, acknowledged_);
  catch_up();
}

/// The site's own come from the committed ledger, so every run that they lack obeys the main log's.
void SiteUplink::exchange_claims() {
  if (leader_ == nullptr || !target_) return;
  const auto told = claims_.find(target_->gateway);
  if (told != claims_.end() && !std::exchange(has_taken_claims_, true)) leader_->take(told->second);
  // Others may take what this leader no longer claims, so no successor may think that it has it.
  if (standing_of(committed_).serial() != standing_of(leader_->ledger()).serial()) return;
  if (std::exchange(claimed_at_, committed_.claims_serial()) == committed_.claims_serial()) return;
  wire::Message message;
  *message.mutable_site()->mutable_claims() = own_claims(committed_, cluster_);
  (*gateways_)[target_->gateway].send(message);
}

void SiteUplink::offer(wire::SitePrices prices) {
  const wire::SitePart& part = prices.part();
  if (has_room() && part.previous() <= sent_ && sent_ < part.number()) send(std::move(prices));
}

void SiteUplink::tick() {
  ticker_ = env_.after(kPulsePeriod, [this] { tick(); });
  dial();
  catch_up();
  env_.metrics().set("site_linked", target_ ? 1 : 0);
  if (acknowledged_ >= committed_.site().number()) level_at_ = env_.now();
  env_.metrics().set("site_behind_seconds", (env_.now() - level_at_) / 1.0s);
  exchange_claims();
  if (!has_room()) return;
  const std::optional<UnixNanos> clock = leader_ != nullptr ? leader_->clock() : std::nullopt;
  if (!clock || confirming_) {
    send_pulse(std::nullopt);
  } else {
    confirm_and_pulse(*clock);
  }
  // The main log may be waiting for the first pulse after a close.
  const Duration until_close = clock ? 1s - clock->time_since_epoch() % 1s : kPulsePeriod;
  if (until_close < kPulsePeriod) ticker_ = env_.after(until_close, [this] { tick(); });
}

/// A leader may have been replaced unawares, as in a pause, and knows nothing of the lines that
/// have opened since. So it speaks only for a time at which a majority has confirmed that it led.
void SiteUplink::confirm_and_pulse(UnixNanos asked_at) {
  confirming_ = log_.confirm_current([this, asked_at](bool led) {
    const Handle done = std::exchange(confirming_, nullptr);
    if (!led || leader_ == nullptr || !has_room()) return;
    send_pulse(leader_->pulse(asked_at));
    const auto second_of = [](UnixNanos time) {
      return std::chrono::floor<Version::duration>(time);
    };
    const UnixNanos clock = leader_->clock().value_or(asked_at);
    if (second_of(clock) > second_of(asked_at)) confirm_and_pulse(clock);
  });
}

void SiteUplink::send_pulse(std::optional<wire::SitePulse> said) {
  wire::Message message;
  wire::SitePulse& pulse = *message.mutable_site()->mutable_pulse();
  if (said) {
    pulse = std::move(*said);
    pulse.set_log(log_.origin());
  }
  (*gateways_)[target_->gateway].send(message);
}

std::string SiteUplink::disputed_line() const {
  return line_in_two_logs(leader_ != nullptr ? leader_->ledger() : committed_);
}

std::string SiteUplink::obstacle() const {
  if (const std::string line = disputed_line(); !line.empty()) {
    return fmt::format(
        "site {} was called gone, and another log has taken its line \"{}\", so quotes may be in "
        "both. Stop its gateways, or accept that by `comove retire {}` without --gone",
        cluster_.site, line, line_of_site(cluster_.site));
  }
  // Until the main log has taken it back, other logs may take its names.
  if (known_as_ == kGoneLog || was_told_gone(committed_)) {
    return fmt::format("site {} was called gone, and is yet to be taken back", cluster_.site);
  }
  if (is_refused()) {
    return fmt::format("site {} has the log {}, but the main log knows it as {}: {}", cluster_.site,
                       wire::format_identity(log_.origin()), wire::format_identity(known_as_),
                       advice_on_other_disks(cluster_.site));
  }
  if (const std::uint32_t step_s = other_step_s(); step_s != 0) {
    return fmt::format(
        "site {} has another step than the main log's {} s, so its quotes cannot count. Stop it, "
        "correct the cluster file, and start it on empty folders",
        cluster_.site, step_s);
  }
  const auto has_opened = [](const auto& entry) { return entry.second.run() != 0; };
  if (known_as_ != 0 || std::ranges::any_of(committed_.lines(), has_opened)) return {};
  if (passed_up_.value_or(0) != 0) {
    return fmt::format("site {} is empty, but the main log has had its prices: {}", cluster_.site,
                       advice_on_other_disks(cluster_.site));
  }
  return fmt::format("site {} is new, and takes quotes once the main log knows of it ({})",
                     cluster_.site, target_ ? "it has been told" : trouble_);
}

void SiteUplink::catch_up() {
  const std::int64_t newest = committed_.site().number();
  if (reading_ || !has_room() || sent_ >= newest || env_.now() < read_again_at_) return;
  reading_ = log_.read_marked(kPriceStream, committed_.site().key_of(sent_) + 1, newest, kPageBytes,
                              [this](const log::ReadResult& page) { take_page(page); });
}

void SiteUplink::take_page(const log::ReadResult& page) {
  const Handle done = std::exchange(reading_, nullptr);
  const std::int64_t before = sent_;
  const SiteTable& site = committed_.site();
  for (const log::Record& stored : page.records) {
    if (site.number_of(stored.key) <= sent_) continue;
    wire::Record record;
    invariant(record.ParseFromString(stored.payload), "a stored record parses");
    wire::SitePart& part = *record.mutable_prices()->mutable_part();
    part.set_number(site.number_of(part.number()));
    part.set_previous(site.number_of(part.previous()));
    if (part.previous() > sent_) {
      if (!may_give_up_on_gap()) break;
      spdlog::warn("the main log lacks prices from before version {} that this site no longer has",
                   part.version());
      part.set_previous(sent_);
      part.set_follows_loss(true);
    }
    send(std::move(*record.mutable_prices()));
  }
  const bool was_overtaken =
      !page.records.empty() && site.number_of(page.records.back().key) <= sent_;
  if (sent_ == before && !was_overtaken) read_again_at_ = env_.now() + kRereadPause;
  catch_up();
}

/// A replica that was rebuilt may lack old parts, which the others then send. If none does, as when
/// the main log was restored to before what the site has retained, the leader goes on without them.
bool SiteUplink::may_give_up_on_gap() {
  if (!gap_since_) gap_since_ = env_.now();
  return leader_ != nullptr && env_.now() >= *gap_since_ + kGapPatience &&
         !log_.status().copying_history;
}

void SiteUplink::send(wire::SitePrices prices) {
  sent_ = prices.part().number();
  gap_since_.reset();
  prices.mutable_part()->set_log(log_.origin());
  wire::Message message;
  *message.mutable_site()->mutable_prices() = std::move(prices);
  wire::Frame frame = wire::encode(message);
  env_.metrics().add("site_bytes_sent", frame->size());
  (*gateways_)[target_->gateway].send(std::move(frame));
}

void SiteUplink::inform_leader() {
  if (leader_ == nullptr) return;
  if (passed_up_) leader_->note_passed_up(*passed_up_);
  if (!target_) return leader_->note_elsewhere({});
  const wire::SiteReceipt& receipt = receipts_.at(target_->gateway);
  if (other_step_s() != 0) return;
  if (cluster_.formats.has(receipt.format())) leader_->activate(receipt.format());
  leader_->propose(cluster_.own_settings(receipt.settings()), to_version(receipt.spread_after()));
  for (const std::string& line : receipt.lost_lines()) leader_->restore_line(line);
  leader_->note_elsewhere({to_version(receipt.others_passed()), receipt.others_timely(),
                           to_version(receipt.sealed()), to_time(receipt.others_backlog_ns())});
}

std::uint32_t SiteUplink::other_step_s() const {
  const wire::Settings& own = committed_.is_started() ? committed_.settings() : cluster_.settings;
  return main_step_s_ != own.step_s() ? main_step_s_ : 0;
}

bool SiteUplink::is_refused() const {
  return known_as_ != 0 && log_.origin() != 0 && known_as_ != log_.origin();
}

bool SiteUplink::has_room() const {
  return target_ && log_.origin() != 0 && !is_refused() &&
         dials_as_drill_ == log_.roster().lineage().restore().is_drill() &&
         (*gateways_)[target_->gateway].backlog_bytes() < kMaxBacklogBytes;
}

std::string SiteUplink::describe() const {
  if (!target_) return fmt::format("CUT OFF from the main log ({})", trouble_);
  const Duration behind = env_.now() - level_at_;
  if (behind < kNoticeableDelay) return "linked to the main log";
  return fmt::format("the main log has been behind for {:.0f} s", behind / 1.0s);
}

}  // namespace comove
