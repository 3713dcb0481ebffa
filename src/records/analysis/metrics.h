#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::records {

struct SavedRun;

// What a metric's figure does not show, and a check must know.
struct Basis {
  using Writer = std::pair<GuestId, uint32_t>;  // With the scenario's process.
  struct Number {
    long double value = 0;  // NaN for what is no number.
    GuestId guest = 0;
  };
  struct OwnFigure {
    long double value = 0;
    size_t place = 0;  // Among all the numbers.
  };

  std::map<Writer, OwnFigure> own_figures;        // If the figure is the first or last of several writers'.
  std::optional<long double> with_later_numbers;  // If any line matches more than once.
  // Of all that matched, with the later matches in a line. Both are the first that is no number, if there is one.
  std::optional<Number> least;
  std::optional<Number> most;
  std::string omission;  // For people: output that had to be left out, if any.
};

// A sum or a mean, whose last digits no guest printed.
struct Sum {
  double as_decimals = 0;
  double in_binary = 0;  // What releases up to 0.10.0 put in the summary.
};

struct Measurements {
  std::map<std::string, double> figures;  // NaN for one that cannot be had.
  std::map<std::string, Sum> sums;
  std::map<std::string, long double> wholes;  // Whole numbers of 54 to 64 bits, with all their digits.
  std::map<std::string, Basis> bases;
  std::vector<std::string> warnings;
};

// The scenario's `metrics`, from the output that a results folder shows. Only the guests in `finished` may end their
// last line with no newline: those of the others are unfinished.
Measurements measure(const std::vector<scenario::Metric>& metrics, const std::filesystem::path& results,
                     const std::set<GuestId>& finished);

// Each metric, reduced over every stretch of that width in which a line gave it a number. Stretches are numbered from
// 0.
std::map<std::string, std::map<int64_t, double>> measure_over_time(const SavedRun& run, Duration width);

}  // namespace simclock::records
