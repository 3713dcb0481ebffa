#pragma once

#include <optional>
#include <vector>

#include "engine/plan/flat_split.h"

namespace simclock::engine {

// `host` has no workers yet.
double slowdown_of(const std::vector<Row>& workers, const cost::Crew& host, Duration window);

// Cuts one host's guests among as many workers as are worth having.
std::vector<Row> split_among_workers(Row row, const cost::Crew& host);

// For guests whose load is not known yet. Too many workers cost a few tenths until that is measured, and too few cost
// several times over, in a phase that may end before a move can be made.
std::vector<Row> widened(std::vector<Row> workers, Row row, const cost::Crew& host);

// The workers that the host would start with, if the guests are in one data centre and not worth more than a wide
// start.
std::vector<Row> few_tight_workers(Row row, const cost::Crew& host);

// Ports take about an eighth of the time when bulk data moves.
inline constexpr size_t kCoresForAPortWorker = 8;

// Whether a host with these is large enough for dealing to pay.
bool has_room_to_deal(size_t guests, size_t cores);

struct DealtWorkers {
  std::vector<Hand> hands;
  size_t for_ports = 0;  // Further workers, without guests.
};

// In place of `workers`, if dealing the guests would be better. With no loads to go by, that takes all quiet cores.
std::optional<DealtWorkers> dealt(const std::vector<Row>& workers, Row row, const cost::Crew& host,
                                  bool is_first_guess);

}  // namespace simclock::engine
