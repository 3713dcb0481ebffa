#pragma once

// Quantities as people write them. A space before the unit is optional. Parsers throw InputError with the cause.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bandwidth.h"
#include "base/random.h"
#include "base/time.h"
#include "scenario/profile.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// The ends of a range such as 1%..5%. A single value is both.
std::pair<std::string, std::string> split_range(std::string_view text);

// 5ms, 1.5 s, 100µs, 2min, 1h30m, 0.
Duration parse_duration(std::string_view text);
// The same, or one drawn from a range such as 1s..3s.
Duration draw_duration(std::string_view text, Random& random);
// The same, with a sign allowed.
Duration parse_signed_duration(std::string_view text);
// The same with no sign, keeping thousandths of a nanosecond: 0.25ns.
Picoseconds parse_picoseconds(std::string_view text);
// A run's duration, which is more than 0, and its window, which is at most kMaxWindow.
Duration parse_run_length(std::string_view text);
Duration parse_window(std::string_view text);
// 512KB, 1 MiB, 1500.
uint64_t parse_bytes(std::string_view text);
// 10Gbps, 10 Gbit/s, 1GBps.
Bandwidth parse_bandwidth(std::string_view text);
// A size, or `100 packets`.
QueueSize parse_queue_size(std::string_view text);
// 0.1% or 0.001.
double parse_probability(std::string_view text);
// 20ppm or -500ppb, as parts per billion.
int64_t parse_drift(std::string_view text);
// 600, 1_000_000 or 1e6.
int64_t parse_integer(std::string_view text, int64_t least, int64_t most);
uint64_t parse_seed(std::string_view text);
// 1..20, or 1,5,7..9. The result is in order, with none twice.
std::vector<uint64_t> parse_seeds(std::string_view text);

// For people: three significant digits, in the largest unit that fits.
std::string format_duration(Duration duration);
// With every digit that it has.
std::string format_exactly(Duration duration);
std::string format_bytes(uint64_t bytes);

}  // namespace simclock::scenario
