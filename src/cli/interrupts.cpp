#include "cli/interrupts.h"

#include <atomic>
#include <csignal>

namespace simclock::cli {
namespace {

std::atomic<int> interrupts = 0;

}  // namespace

std::function<int()> catch_interrupts() {
  struct sigaction action {};
  action.sa_handler = [](int) { ++interrupts; };
  action.sa_flags = SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return [] { return interrupts.load(); };
}

}  // namespace simclock::cli
