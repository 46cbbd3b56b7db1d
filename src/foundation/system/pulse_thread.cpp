#include "system/pulse_thread.hpp"

#include <pthread.h>

#include <utility>

#include "system/steady_now.hpp"

namespace comove {
namespace {

constexpr Duration kSleep = 4ms;
/// An idle core can take this long to wake.
constexpr Duration kOrdinaryLateness = 1ms;

}  // namespace

PulseThread::PulseThread()
    : thread_([this](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "pulse");
        for (Instant woke = steady_now(); !stop.stop_requested();) {
          std::this_thread::sleep_for(kSleep);
          const Instant due = std::exchange(woke, steady_now()) + kSleep;
          if (woke > due + kOrdinaryLateness) lateness_ = lateness() + (woke - due);
        }
      }) {}

}  // namespace comove
