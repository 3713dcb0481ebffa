#include "records/analysis/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "events/line_ends.h"
#include "records/analysis/decimal_sum.h"
#include "records/analysis/log_lines.h"
#include "records/analysis/text.h"
#include "scenario/patterns.h"

namespace simclock::records {
namespace {

using scenario::Metric;

constexpr size_t kLongestLine = 16 << 20;
constexpr double kNoNumber = std::numeric_limits<double>::quiet_NaN();

// Such as a time in nanoseconds. On x86-64 a long double holds it exactly.
bool is_large_whole(long double number) {
  return std::abs(number) >= 0x1p53L && number >= -0x1p63L && number < 0x1p64L && number == std::trunc(number);
}

// A full stop after it ends a sentence.
long double number_in(re2::StringPiece text) {
  static const RE2 kNumber(R"(\s*(.*?)[.,\s]*)");
  double value = 0;
  if (!RE2::FullMatch(text, kNumber, &value) || !std::isfinite(value)) {
    return kNoNumber;
  }
  const long double exact = std::abs(value) < 0x1p53 ? 0 : std::strtold(std::string(text).c_str(), nullptr);
  return is_large_whole(exact) ? exact : value;
}

class Gauge {
 public:
  Gauge(const Metric& metric, size_t guests)
      : metric_(&metric), pattern_(scenario::compile_pattern(metric.pattern)), reads_(guests, metric.from_all) {
    for (const GuestId guest : metric.from) {
      reads_[guest] = true;
    }
  }

  void read(const LogLines& lines, bool is_unfinished, const std::string& guest) {
    if (!reads_[lines.guest]) {
      return;
    }
    const std::string text = valid_utf8(lines.text);
    LogLines{.text = text}.for_each([&](uint64_t, std::string_view whole) {
      const re2::StringPiece line = events::as_matched(whole, *pattern_);
      re2::StringPiece group;
      const bool counts = metric_->reduction == Metric::Reduction::kCount;
      if (!(counts ? RE2::PartialMatch(line, *pattern_) : RE2::PartialMatch(line, *pattern_, &group))) {
        return;
      }
      ++matches_[lines.guest];
      if (counts) {
        values_.emplace_back();
        later_matches_ += count_later_matches(line);
      } else if (is_unfinished && (group.empty() || may_go_on({group.end(), line.end()}))) {
        cut_line_of_ = guest;
      } else if (std::isnan(take({lines.guest, lines.process}, number_in(group))) &&
                 (misread_.empty() || metric_->reduction == Metric::Reduction::kLast)) {
        misread_ = fmt::format("'{:.40}', which {} printed at {} s,", harmless({group.data(), group.size()}), guest,
                               seconds_text(lines.at));
      }
      if (!counts) {
        take_later_numbers({lines.guest, lines.process}, guest, line, group);
      }
    });
  }

  void note_long_line(GuestId guest, const std::string& name) { long_line_of_ = reads_[guest] ? name : long_line_of_; }

  // Nothing tells whether two processes meant to write one line between them, so such a line is left out, but not in
  // silence. `as_filed` has read the guest's lines as its files have them.
  void compare_with(Gauge& as_filed, GuestId guest, const std::string& name) {
    joint_line_of_ = as_filed.matches_[guest] > matches_[guest] ? name : joint_line_of_;
  }

  void report(Measurements& measurements) {
    const long double exact = reduce();
    const double figure = measurements.figures[metric_->name] = static_cast<double>(exact);
    const bool is_computed =
        metric_->reduction == Metric::Reduction::kMean || metric_->reduction == Metric::Reduction::kSum;
    if (is_large_whole(exact) && (!is_computed || whole_sum())) {
      measurements.wholes[metric_->name] = exact;
    } else if (is_computed) {
      measurements.sums[metric_->name] = {figure, whole_sum() ? figure : binary_sum() / static_cast<double>(divisor())};
      if (std::abs(figure) >= 0x1p53) {
        measurements.warnings.push_back(fmt::format("the metric {} is so large that it is rounded", metric_->name));
      }
    }
    if (!cut_line_of_.empty()) {
      basis_.omission = measurements.warnings.emplace_back(
          fmt::format("the metric {} leaves out a line that {} never finished, whose number may be cut short",
                      metric_->name, cut_line_of_));
    }
    if (!joint_line_of_.empty()) {
      basis_.omission = measurements.warnings.emplace_back(
          fmt::format("the metric {} leaves out a line that two processes of {} wrote between them", metric_->name,
                      joint_line_of_));
    }
    if (!long_line_of_.empty()) {
      basis_.omission = measurements.warnings.emplace_back(
          fmt::format("the metric {} leaves out what follows the first {} MiB of a line of {}", metric_->name,
                      kLongestLine >> 20, long_line_of_));
    }
    if (!later_numbers_.empty()) {
      values_.insert(values_.end(), later_numbers_.begin(), later_numbers_.end());
      basis_.with_later_numbers = reduce();
    }
    if (later_matches_ > 0) {
      basis_.with_later_numbers = exact + later_matches_;
    }
    measurements.bases[metric_->name] = basis_;
    if (std::isnan(figure)) {
      measurements.warnings.push_back(
          misread_.empty()
              ? fmt::format("no line of output gave a number for the metric {}", metric_->name)
              : fmt::format("the metric {} has no figure, since {} is not a number", metric_->name, misread_));
    }
  }

  // Of what has been read since the last call. NaN if that gives none.
  double take_figure() {
    const auto figure = values_.empty() ? kNoNumber : static_cast<double>(reduce());
    values_.clear();
    later_numbers_.clear();
    misread_.clear();
    return figure;
  }

 private:
  void widen_range(Basis::Number number) {
    if (basis_.least && std::isnan(basis_.least->value)) {
      return;
    }
    const bool replaces_both = !basis_.least || std::isnan(number.value);
    basis_.least = replaces_both || number.value < basis_.least->value ? number : basis_.least;
    basis_.most = replaces_both || number.value > basis_.most->value ? number : basis_.most;
  }

  long double take(Basis::Writer writer, long double number) {
    widen_range({number, writer.first});
    if (metric_->reduction == Metric::Reduction::kFirst) {
      basis_.own_figures.try_emplace(writer, Basis::OwnFigure{number, values_.size()});
    } else if (metric_->reduction == Metric::Reduction::kLast) {
      basis_.own_figures[writer] = {number, values_.size()};
    }
    return values_.emplace_back(number);
  }

  using Match = std::array<re2::StringPiece, 2>;  // The whole, and its group.

  // Goes on to the line's next match, if there is one.
  bool match_later(re2::StringPiece line, Match& match) const {
    const size_t from = match[0].end() - line.begin() + (match[0].empty() ? 1 : 0);
    return from <= line.size() && pattern_->Match(line, from, line.size(), RE2::UNANCHORED, match.data(), match.size());
  }

  // Two threads may print their words first, and their newlines afterwards. An empty match shows no further event.
  [[nodiscard]] uint64_t count_later_matches(re2::StringPiece line) const {
    uint64_t count = 0;
    Match match;
    pattern_->Match(line, 0, line.size(), RE2::UNANCHORED, match.data(), 1);
    while (!line.empty() && match_later(line, match)) {
      count += match[0].empty() ? 0 : 1;
    }
    return count;
  }

  // Two commands may print their answers with no newline between, and a progress line has only carriage returns.
  void take_later_numbers(Basis::Writer writer, const std::string& name, re2::StringPiece line,
                          re2::StringPiece first) {
    if (metric_->reduction == Metric::Reduction::kLast) {
      later_numbers_.clear();
    }
    for (Match match{first.data() != nullptr ? first : line.substr(0, 0), first}; match_later(line, match);) {
      if (const long double number = number_in(match[1]); !std::isnan(number)) {
        later_numbers_.push_back(number);
        widen_range({number, writer.first});
      } else if (!match[1].empty()) {
        basis_.omission = fmt::format("the metric {} matches a line of {} again, with no number", metric_->name, name);
      }
    }
  }

  // If all are whole numbers of up to 64 bits.
  [[nodiscard]] std::optional<long double> whole_sum() const {
    __int128_t sum = 0;
    for (const long double value : values_) {
      if (value != std::trunc(value) || std::abs(value) >= 0x1p64L) {
        return std::nullopt;
      }
      sum += static_cast<__int128_t>(value);
    }
    return static_cast<long double>(sum);
  }

  [[nodiscard]] double binary_sum() const {
    return std::accumulate(values_.begin(), values_.end(), 0.0,
                           [](double so_far, long double value) { return so_far + static_cast<double>(value); });
  }

  [[nodiscard]] size_t divisor() const { return metric_->reduction == Metric::Reduction::kMean ? values_.size() : 1; }

  [[nodiscard]] long double sum_or_mean() const {
    const double sum = binary_sum();
    const auto count = static_cast<double>(divisor());
    if (const auto whole = whole_sum()) {
      return *whole == sum ? sum / count : *whole / count;
    }
    return std::isfinite(sum) ? decimal_sum(std::vector<double>(values_.begin(), values_.end()), divisor()) : sum;
  }

  // Given what follows a number until its line breaks off.
  static bool may_go_on(std::string_view rest) {
    return rest.find_first_not_of("0123456789.,eE+-") == std::string_view::npos;
  }

  long double reduce() {
    using enum Metric::Reduction;
    const auto count = static_cast<double>(values_.size());
    const bool takes_all = metric_->reduction != kFirst && metric_->reduction != kLast;
    if ((values_.empty() && metric_->reduction != kCount) || (takes_all && !misread_.empty())) {
      return kNoNumber;
    }
    switch (metric_->reduction) {
      case kLast:
        return values_.back();
      case kFirst:
        return values_.front();
      case kMin:
        return percentile(0);
      case kMax:
        return percentile(100);
      case kSum:
      case kMean:
        return sum_or_mean();
      case kMedian:
        return percentile(50);
      case kP90:
        return percentile(90);
      case kP99:
        return percentile(99);
      case kCount:
        break;
    }
    return count;
  }

  // By nearest rank, so it is always a number that was printed.
  long double percentile(size_t percent) {
    const size_t rank = std::max<size_t>((values_.size() * percent + 99) / 100, 1) - 1;
    std::ranges::nth_element(values_, values_.begin() + static_cast<ptrdiff_t>(rank));
    return values_[rank];
  }

  const Metric* metric_;
  std::unique_ptr<RE2> pattern_;
  std::vector<bool> reads_;  // By guest.
  std::vector<long double> values_;
  std::vector<long double> later_numbers_;
  uint64_t later_matches_ = 0;  // For a count.
  Basis basis_;
  std::string misread_;
  std::string cut_line_of_;
  std::string long_line_of_;
  std::string joint_line_of_;
  std::map<GuestId, uint64_t> matches_;
};

void look_for_joint_lines(const SavedRun& run, const std::vector<Metric>& metrics, const std::set<GuestId>& guests,
                          std::vector<Gauge>& gauges) {
  std::vector<Gauge> as_filed;
  as_filed.reserve(metrics.size());
  for (const Metric& metric : metrics) {
    as_filed.emplace_back(metric, run.guest_count());
  }
  LogMerger(run, {}, false, [&](const LogLines& lines) {
    if (!guests.contains(lines.guest)) {
      return;
    }
    for (Gauge& gauge : as_filed) {
      gauge.read(lines, false, run.name_of(lines.guest));
    }
  }).read_all();
  for (size_t index = 0; index < gauges.size(); ++index) {
    for (const GuestId guest : guests) {
      gauges[index].compare_with(as_filed[index], guest, run.name_of(guest));
    }
  }
}

}  // namespace

Measurements measure(const std::vector<Metric>& metrics, const std::filesystem::path& results,
                     const std::set<GuestId>& finished) {
  if (metrics.empty()) {
    return {};
  }
  const SavedRun run(results);
  require(run.manifest.complete, "the records stop before the end of the run");
  std::vector<Gauge> gauges;
  gauges.reserve(metrics.size());
  for (const Metric& metric : metrics) {
    gauges.emplace_back(metric, run.guest_count());
  }
  std::set<std::tuple<GuestId, guest::OutputStream, uint64_t>> in_long_line;
  std::set<GuestId> interleaved;
  LogMerger merger(run, {}, false, [&](LogLines lines) {
    if (lines.strand > 0) {
      interleaved.insert(lines.guest);
    }
    const bool began_earlier = in_long_line.erase({lines.guest, lines.stream, lines.strand}) > 0;
    const bool goes_on = lines.ending == LogLines::Ending::kLength;
    if (goes_on) {
      in_long_line.emplace(lines.guest, lines.stream, lines.strand);
    }
    if (began_earlier) {
      for (Gauge& gauge : gauges) {
        gauge.note_long_line(lines.guest, run.name_of(lines.guest));
      }
      const size_t end = lines.text.find('\n');
      if (end == std::string_view::npos) {
        return;
      }
      lines.text.remove_prefix(end + 1);
    }
    const bool is_unfinished = goes_on || lines.ending == LogLines::Ending::kCut ||
                               (lines.ending == LogLines::Ending::kEndOfOutput && !finished.contains(lines.guest));
    for (Gauge& gauge : gauges) {
      gauge.read(lines, is_unfinished, run.name_of(lines.guest));
    }
  });
  merger.longest_line = kLongestLine;
  merger.keeps_writers_apart = true;
  merger.read_all();
  if (!interleaved.empty()) {
    look_for_joint_lines(run, metrics, interleaved, gauges);
  }
  Measurements measurements;
  for (Gauge& gauge : gauges) {
    gauge.report(measurements);
  }
  return measurements;
}

std::map<std::string, std::map<int64_t, double>> measure_over_time(const SavedRun& run, Duration width) {
  std::map<std::string, Gauge> gauges;
  for (const Metric& metric : run.scenario.metrics) {
    // Releases before 0.8.0 kept only its name.
    if (!metric.pattern.empty()) {
      gauges.try_emplace(metric.name, metric, run.guest_count());
    }
  }
  std::map<std::string, std::map<int64_t, double>> series;
  int64_t stretch = 0;
  const auto end_stretch = [&] {
    for (auto& [name, gauge] : gauges) {
      if (const double figure = gauge.take_figure(); std::isfinite(figure)) {
        series[name][stretch] = figure;
      }
    }
  };
  LogMerger merger(run, {}, false, [&](const LogLines& lines) {
    if (const int64_t now = (lines.at - kStart) / width; now > stretch) {
      end_stretch();
      stretch = now;
    }
    const bool is_unfinished = lines.ending == LogLines::Ending::kCut || lines.ending == LogLines::Ending::kLength;
    for (auto& [name, gauge] : gauges) {
      gauge.read(lines, is_unfinished, run.name_of(lines.guest));
    }
  });
  merger.keeps_writers_apart = true;
  if (!gauges.empty()) {
    merger.read_all();
  }
  end_stretch();
  return series;
}

}  // namespace simclock::records
