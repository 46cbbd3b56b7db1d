#include "cli/roughness_flags.hpp"

#include "base/error.hpp"

namespace comove::cli {

using std::chrono::milliseconds;
using std::chrono::seconds;

void RoughnessFlags::add_to(CLI::App& command) {
  command.add_option("--lag", lags_ms, "Milliseconds behind the clock, for each line: 20,150,900")
      ->delimiter(',')
      ->expected(1, 64)
      ->check(CLI::Range(0, 86'400'000));
  command.add_option("--jitter", jitter_ms, "Each lag varies by up to this many milliseconds more")
      ->check(CLI::Range(0, 10'000));
  command
      .add_option("--disorder", disorder_ms,
                  "One quote in ten is overtaken, by up to this many milliseconds")
      ->check(CLI::Range(0, 10'000));
  command.add_option("--delay", delay_s, "Seconds by which the whole feed is held back")
      ->check(CLI::Range(0, 86'400));
  command
      .add_option("--silence", silence_s, "Lines take turns to have no quotes for S seconds in P")
      ->delimiter('/')
      ->type_name("S/P");
  command.add_option("--churn", churn, "Instruments replaced by new listings in a second")
      ->check(CLI::Range(0.0, 1e5));
  command.add_option("--junk", junk, "Symbols that are quoted only once, in a burst each minute")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--skew", skew, "The exponent of Zipf's law for the instruments' rates")
      ->check(CLI::Range(0.0, 3.0));
  command.add_option("--tails", tails, "Fat tails: the degrees of freedom of Student's t")
      ->check(CLI::Range(3, 100));
}

void RoughnessFlags::apply_to(generator::Profile& profile) const {
  generator::Delivery& delivery = profile.delivery;
  if (!lags_ms.empty()) delivery.lags.clear();
  for (const std::uint32_t lag : lags_ms) delivery.lags.emplace_back(milliseconds{lag});
  if (jitter_ms) delivery.jitter = milliseconds{*jitter_ms};
  if (disorder_ms) delivery.disorder = milliseconds{*disorder_ms};
  if (delay_s) delivery.delay = seconds{*delay_s};
  if (silence_s) profile.silence = {seconds{silence_s->first}, seconds{silence_s->second}};
  if (tails) profile.tails = *tails;
  profile.churn = churn.value_or(profile.churn);
  profile.junk = junk.value_or(profile.junk);
  profile.skew = skew.value_or(profile.skew);

  if (profile.silence.length >= profile.silence.period) {
    throw Error("--silence S/P needs S to be less than P, as in 15/60");
  }
  if (profile.flat && (profile.tails || profile.churn > 0)) {
    throw Error("--tails and --churn would destroy the buried groups of the profile \"{}\"",
                profile.name);
  }
}

}  // namespace comove::cli
