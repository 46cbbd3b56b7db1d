#include "cli/rule_trial.hpp"

#include <fmt/chrono.h>

#include <filesystem>

#include "base/error.hpp"
#include "cluster/small_file.hpp"
#include "risk/json.hpp"
#include "screen/json.hpp"
#include "view/digest.hpp"

namespace comove::cli {

RuleTrial::RuleTrial(const std::string& rule, const std::string& book_file)
    : rule_(risk::parse_rule(rule, std::filesystem::path(book_file).stem().string())) {
  if (!rule_.view().empty()) throw Error("leave view out of --rule, and choose it with --view");
  if (!rule_.book().empty() && book_file.empty()) {
    throw Error("give the positions of book {} in a file, with --book", rule_.book());
  }
  for (const std::string& symbol : rule_.symbols()) watched_.push_back(symbol_key(symbol));
  if (book_file.empty()) return;
  const auto positions = risk::parse_book(read_small_file(book_file)).positions;
  if (!positions) throw Error("{} has no positions", book_file);
  const auto revision = risk::draft_revision({}, {}, nullptr, nullptr, *positions, {}).revision;
  book_ = {revision, &revision->positions};
}

void RuleTrial::take(const Tape& tape) {
  if (rule_.when() != wire::Rule::SENSITIVITY) return;
  const risk::ReturnHistory* last = histories_.empty() ? nullptr : histories_.back().get();
  histories_.push_back(std::make_shared<risk::ReturnHistory>(tape, last));
}

std::string RuleTrial::check(const wire::Result& result, std::span<const events::Event> events,
                             bool json) {
  std::erase_if(histories_,
                [&](const auto& it) { return count(it->version()) < result.version(); });
  if (risk::is_window_too_short(rule_, result)) {
    throw Error("this window is too short for moves; lengthen it, or shorten the horizon");
  }
  rule_.set_view(result.view());
  checker_.move_to(result, events, histories_.empty() ? nullptr : histories_.front());
  std::string lines;
  for (const wire::Alert& alert : checker_.check(rule_, watched_, book_, state_)) {
    const boost::json::object fields = risk::describe_alert(alert);
    lines += json ? screen::compact(fields)
                  : fmt::format("{:%FT%T}Z  {}", fmt::gmtime(std::time_t{alert.version()}),
                                std::string_view{fields.at("text").get_string()});
    lines += '\n';
  }
  return lines;
}

}  // namespace comove::cli
