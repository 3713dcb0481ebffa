#include "scenario/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/error.h"
#include "scenario/limits.h"

namespace simclock::scenario {
namespace {

// Its 64-bit mantissa holds every integer that we accept exactly.
using Number = long double;

struct Unit {
  std::string_view name;
  Number scale;
};

constexpr auto kTimeUnits = std::to_array<Unit>(
    {{"ns", 1},         {"nsec", 1},          {"nanosecond", 1}, {"us", 1e3},     {"µs", 1e3},   {"μs", 1e3},
     {"usec", 1e3},     {"microsecond", 1e3}, {"ms", 1e6},       {"msec", 1e6},   {"s", 1e9},    {"millisecond", 1e6},
     {"sec", 1e9},      {"second", 1e9},      {"m", 60e9},       {"min", 60e9},   {"h", 3600e9}, {"minute", 60e9},
     {"hour", 3600e9L}, {"hr", 3600e9},       {"d", 86400e9},    {"day", 86400e9}});

// Longer prefixes come first, so that they are tried first.
constexpr auto kPrefixes = std::to_array<Unit>({{"kilo", 1e3},
                                                {"mega", 1e6},
                                                {"giga", 1e9},
                                                {"tera", 1e12},
                                                {"kibi", 0x1p10},
                                                {"mebi", 0x1p20},
                                                {"gibi", 0x1p30},
                                                {"tebi", 0x1p40},
                                                {"Ki", 0x1p10},
                                                {"Mi", 0x1p20},
                                                {"Gi", 0x1p30},
                                                {"Ti", 0x1p40},
                                                {"K", 1e3},
                                                {"M", 1e6},
                                                {"G", 1e9},
                                                {"T", 1e12},
                                                {"", 1}});

struct Quantity {
  Number number = 0;
  std::string_view unit;
};

[[noreturn]] void reject(std::string_view text, std::string_view what, std::string_view advice) {
  throw InputError(fmt::format("'{}' is not {}: {}", text, what, advice));
}

// Drops what only helps the eye: digit separators, and the no-break spaces that text copied from a page brings.
std::string tidy(std::string_view text) {
  std::string tidied(text);
  boost::replace_all(tidied, "_", "");
  boost::replace_all(tidied, "\u00a0", " ");
  boost::replace_all(tidied, "\u202f", " ");
  boost::trim(tidied);
  return tidied.starts_with('+') ? tidied.substr(1) : tidied;
}

std::optional<Quantity> split_quantity(std::string_view text) {
  Quantity quantity;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), quantity.number);
  if (error != std::errc{} || !std::isfinite(quantity.number)) {
    return std::nullopt;
  }
  quantity.unit = boost::trim_copy(std::string_view(rest, text.end()));
  return quantity;
}

bool names(std::string_view written, std::string_view word) {
  const bool plural = word.size() > 1 && !word.ends_with('s') && boost::iends_with(written, "s");
  return boost::iequals(plural ? written.substr(0, written.size() - 1) : written, word);
}

std::optional<Number> time_scale(std::string_view unit) {
  const auto* found = std::ranges::find_if(kTimeUnits, [&](const Unit& known) { return names(unit, known.name); });
  return found == kTimeUnits.end() ? std::nullopt : std::optional(found->scale);
}

bool is_bytes(std::string_view unit) { return unit == "B" || names(unit, "byte"); }

// Removes a prefix such as M or Gi from the unit, and applies it to the number. Kibit is Ki and bit, not kibi and t.
void apply_prefix(Quantity& quantity) {
  const Unit& prefix = *std::ranges::find_if(kPrefixes, [&](const Unit& known) {
    return boost::istarts_with(quantity.unit, known.name) &&
           (known.name.empty() || !boost::istarts_with(quantity.unit.substr(known.name.size()), "t"));
  });
  quantity.number *= prefix.scale;
  quantity.unit.remove_prefix(prefix.name.size());
}

// Sums parts such as 1h30m, whose units must fall. A space may follow only minutes or more, since `1ms 100us` is how
// netem gives a delay and its jitter.
std::optional<Number> sum_nanoseconds(std::string_view text) {
  constexpr Number kMinute = 60e9;
  Number total = 0;
  Number last_scale = std::numeric_limits<Number>::max();
  do {
    const auto part = split_quantity(text);
    if (!part || part->number < 0) {
      return std::nullopt;
    }
    const size_t unit_end = std::min(part->unit.find_first_of("0123456789 "), part->unit.size());
    const auto scale = time_scale(part->unit.substr(0, unit_end));
    if (!scale) {
      return total == 0 && part->number == 0 && part->unit.empty() ? std::optional(total) : std::nullopt;
    }
    if (*scale >= std::exchange(last_scale, *scale) ||
        (*scale < kMinute && part->unit.substr(unit_end).starts_with(' '))) {
      return std::nullopt;
    }
    total += part->number * *scale;
    text = boost::trim_copy(part->unit.substr(unit_end));
  } while (!text.empty());
  return total;
}

Number parse_nanoseconds(std::string_view text, Duration limit) {
  const auto nanoseconds = sum_nanoseconds(tidy(text));
  if (!nanoseconds) {
    reject(text, "a span of time", "write a number of 0 or more and a unit (ns, us, ms, s, min, h), such as 1.5ms");
  }
  if (*nanoseconds > limit.count()) {
    throw InputError(fmt::format("{} is longer than the limit of {}", text, format_duration(limit)));
  }
  return *nanoseconds;
}

template <class Integer>
Integer whole_number(std::string_view text, Integer least, Integer most) {
  const std::string tidied = tidy(text);
  const auto quantity = split_quantity(tidied);
  if (!quantity || !quantity->unit.empty() || quantity->number != std::floor(quantity->number)) {
    throw InputError(fmt::format("'{}' is not a whole number", text));
  }
  if (quantity->number < least || quantity->number > most) {
    throw InputError(fmt::format("{} is out of range: it must be from {} to {}", text, least, most));
  }
  return static_cast<Integer>(quantity->number);
}

std::string format_scaled(Number value, std::span<const Unit> largest_first) {
  const auto fitting = std::ranges::find_if(largest_first, [&](const Unit& unit) { return value >= unit.scale; });
  const Unit& unit = fitting == largest_first.end() ? largest_first.back() : *fitting;
  const auto scaled = static_cast<double>(value / unit.scale);
  return scaled < 100 ? fmt::format("{:.3g} {}", scaled, unit.name) : fmt::format("{:.0f} {}", scaled, unit.name);
}

}  // namespace

Duration parse_duration(std::string_view text) { return Duration{std::llround(parse_nanoseconds(text, kMaxDuration))}; }

Picoseconds parse_picoseconds(std::string_view text) {
  return Picoseconds{std::llround(parse_nanoseconds(text, 24h) * Picoseconds{1ns}.count())};
}

std::pair<std::string, std::string> split_range(std::string_view text) {
  const size_t dots = text.find("..");
  if (dots == std::string_view::npos) {
    return {std::string(text), std::string(text)};
  }
  if (text.rfind("..") != dots) {
    reject(text, "a range", "write just two dots between its ends");
  }
  const std::string least = tidy(text.substr(0, dots));
  const std::string most = tidy(text.substr(dots + 2));
  const auto lacks_the_unit_of = [](std::string_view end, std::string_view other) {
    const Quantity quantity = split_quantity(end).value_or(Quantity{});
    return quantity.number != 0 && quantity.unit.empty() && !split_quantity(other).value_or(Quantity{}).unit.empty();
  };
  if (lacks_the_unit_of(least, most) || lacks_the_unit_of(most, least)) {
    reject(text, "a range", "write a unit at both of its ends");
  }
  return {least, most};
}

Duration draw_duration(std::string_view text, Random& random) {
  const auto ends = split_range(text);
  const Duration least = parse_duration(ends.first);
  const Duration most = parse_duration(ends.second);
  if (most < least) {
    throw InputError(fmt::format("the range {} ends before it starts", text));
  }
  return least + Duration{random.below((most - least).count() + 1)};
}

Duration parse_signed_duration(std::string_view text) {
  return text.starts_with('-') ? -parse_duration(text.substr(1)) : parse_duration(text);
}

Duration parse_run_length(std::string_view text) {
  const Duration length = parse_duration(text);
  if (length == Duration{}) {
    throw InputError("a run must be longer than 0");
  }
  return length;
}

Duration parse_window(std::string_view text) {
  const Duration window = parse_duration(text);
  if (window > kMaxWindow) {
    throw InputError(fmt::format("{} is longer than a window's limit of {}", text, format_duration(kMaxWindow)));
  }
  return window;
}

uint64_t parse_bytes(std::string_view text) {
  const std::string tidied = tidy(text);
  auto quantity = split_quantity(tidied);
  if (quantity) {
    apply_prefix(*quantity);
  }
  if (!quantity || quantity->number < 0 || quantity->number > 0x1p60 ||
      !(quantity->unit.empty() || is_bytes(quantity->unit))) {
    reject(text, "a size", "write a number and a unit (B, KB, KiB, MB, MiB, GB, GiB), such as 512KB");
  }
  return std::llround(quantity->number);
}

Bandwidth parse_bandwidth(std::string_view text) {
  const std::string tidied = tidy(text);
  Quantity quantity = split_quantity(tidied).value_or(Quantity{});
  apply_prefix(quantity);
  for (const std::string_view per_second : {"ps", "/s", "/sec"}) {
    if (quantity.unit.ends_with(per_second)) {
      quantity.unit.remove_suffix(per_second.size());
      quantity.number *= is_bytes(quantity.unit) ? 8 : 1;
      quantity.unit = is_bytes(quantity.unit) ? "b" : quantity.unit;
    }
  }
  if (quantity.unit != "b" && !names(quantity.unit, "bit")) {
    reject(text, "a bandwidth", "write a number and a unit (bps, Kbps, Mbps, Gbps, or MBps for bytes), such as 10Gbps");
  }
  if (quantity.number < 1 || quantity.number > kMaxBitsPerSecond) {
    throw InputError(fmt::format("{} is out of range: a bandwidth must be from 1bps to 100Tbps", text));
  }
  return Bandwidth{static_cast<uint64_t>(std::llround(quantity.number))};
}

QueueSize parse_queue_size(std::string_view text) {
  const std::string tidied = tidy(text);
  const Quantity quantity = split_quantity(tidied).value_or(Quantity{});
  if (names(quantity.unit, "packet") || names(quantity.unit, "pkt") || quantity.unit == "p") {
    const std::string_view number(tidied.data(), quantity.unit.data());
    return {whole_number<uint64_t>(number, 0, kMaxQueueBytes / kEthernetMtu), true};
  }
  const uint64_t bytes = parse_bytes(text);
  if (bytes > kMaxQueueBytes) {
    throw InputError(fmt::format("{} is more than a queue's limit of {}", text, format_bytes(kMaxQueueBytes)));
  }
  return {bytes, false};
}

double parse_probability(std::string_view text) {
  const std::string tidied = tidy(text);
  const Quantity quantity = split_quantity(tidied).value_or(Quantity{-1, ""});
  const Number fraction = quantity.unit == "%" ? quantity.number / 100 : quantity.number;
  if (!(quantity.unit.empty() || quantity.unit == "%") || fraction < 0 || fraction > 1) {
    reject(text, "a probability", "write from 0% to 100%, or from 0 to 1");
  }
  return static_cast<double>(fraction);
}

int64_t parse_drift(std::string_view text) {
  constexpr Number kMostParts = 1e8;
  const std::string tidied = tidy(text);
  const Quantity quantity = split_quantity(tidied).value_or(Quantity{1, ""});
  const Number scale = quantity.unit == "%" ? 1e7 : quantity.unit == "ppm" ? 1e3 : quantity.unit == "ppb" ? 1 : 0;
  const bool plain_zero = quantity.number == 0 && quantity.unit.empty();
  if ((scale == 0 && !plain_zero) || std::abs(quantity.number * scale) > kMostParts) {
    reject(text, "a clock drift", "write a number and ppm, ppb or %, within 10% either way, such as 20ppm");
  }
  return std::llround(quantity.number * scale);
}

int64_t parse_integer(std::string_view text, int64_t least, int64_t most) { return whole_number(text, least, most); }

uint64_t parse_seed(std::string_view text) {
  return whole_number(text, uint64_t{0}, std::numeric_limits<uint64_t>::max());
}

std::vector<uint64_t> parse_seeds(std::string_view text) {
  std::set<uint64_t> seeds;
  std::vector<std::string> parts;
  for (const std::string& part : boost::split(parts, text, boost::is_any_of(","))) {
    if (part.find('-', 1) != std::string::npos) {
      throw InputError(fmt::format("'{}' is not a seed or a range; write a range as 1..20", part));
    }
    const auto ends = split_range(part);
    const uint64_t first = parse_seed(ends.first);
    const uint64_t last = parse_seed(ends.second);
    if (last < first || last - first >= kMaxRunsInAStudy - seeds.size()) {
      throw InputError(fmt::format("'{}' must go upwards, and make at most {} seeds in all", part, kMaxRunsInAStudy));
    }
    for (uint64_t step = 0; step <= last - first; ++step) {
      seeds.insert(first + step);
    }
  }
  return {seeds.begin(), seeds.end()};
}

std::string format_duration(Duration duration) {
  constexpr auto kUnits =
      std::to_array<Unit>({{"days", 86400e9}, {"h", 3600e9}, {"s", 1e9}, {"ms", 1e6}, {"us", 1e3}, {"ns", 1}});
  return duration == Duration{} ? "0" : format_scaled(duration.count(), kUnits);
}

std::string format_exactly(Duration duration) {
  const bool is_long = duration >= 1s;
  const Duration unit = is_long ? 1s : 1ms;
  std::string digits = fmt::format("{}.{:0{}}", duration / unit, (duration % unit).count(), is_long ? 9 : 6);
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.substr(0, digits.size() - (digits.ends_with('.') ? 1 : 0)) + (is_long ? "s" : "ms");
}

std::string format_bytes(uint64_t bytes) {
  constexpr auto kUnits = std::to_array<Unit>({{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"B", 1}});
  return format_scaled(bytes, kUnits);
}

}  // namespace simclock::scenario
