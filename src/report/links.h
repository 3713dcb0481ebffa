#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "records/analysis/saved_run.h"

namespace simclock::report {

// What one port did in the whole run.
struct PortTotals {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  uint64_t drops = 0;
  uint64_t peak_queue_bytes = 0;
  double peak_use = 0;  // The share of its bandwidth that it used in its busiest interval, with background traffic.
  Duration peak_wait{};
  // Of packets that began to leave after the run's end, but in its last interval. `add` leaves it.
  uint64_t bits_after_end = 0;

  void add(const PortTotals& other);
};

// All need the run's network. Ports are by number.
std::vector<PortTotals> port_totals(const records::SavedRun& run);
// A row for each port that carried or dropped anything.
std::string ports_csv(const records::SavedRun& run, const std::vector<PortTotals>& ports);
// The busiest ports, the deepest queues and the most drops, and the first few of them over time.
nlohmann::json link_figures(const records::SavedRun& run, const std::vector<PortTotals>& ports);

}  // namespace simclock::report
