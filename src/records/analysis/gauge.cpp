#include "records/analysis/gauge.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "events/line_ends.h"
#include "records/analysis/reductions.h"
#include "records/analysis/text.h"
#include "scenario/patterns.h"

namespace simclock::records {

using scenario::Metric;

namespace {

// Given what follows a number until its line breaks off.
bool may_go_on(std::string_view rest) { return rest.find_first_not_of("0123456789.,eE+-") == std::string_view::npos; }

}  // namespace

Gauge::Gauge(const Metric& metric, Span span)
    : metric_(&metric), span_(span), pattern_(scenario::compile_pattern(metric.pattern)) {}

void Gauge::read(const LogLines& lines, bool is_unfinished, const std::string& source) {
  if (!span_.has(lines.at) || !metric_->reads(lines.guest)) {
    return;
  }
  const std::string text = valid_utf8(lines.text);
  LogLines{.text = text}.for_each([&](uint64_t, std::string_view whole) {
    read_line(lines, events::as_matched(whole, *pattern_), is_unfinished, source);
  });
}

void Gauge::read_line(const LogLines& lines, re2::StringPiece line, bool is_unfinished, const std::string& source) {
  re2::StringPiece group;
  const bool counts = metric_->reduction == Metric::Reduction::kCount;
  if (!(counts ? RE2::PartialMatch(line, *pattern_) : RE2::PartialMatch(line, *pattern_, &group))) {
    return;
  }
  ++matches_[lines.guest];
  if (counts) {
    values_.emplace_back(1);
    return;
  }
  const std::string_view number(group.data(), group.size());
  if (is_unfinished && (group.empty() || may_go_on({group.end(), line.end()}))) {
    cut_line_of_ = source;
  } else if (std::isnan(take({lines.guest, lines.process}, number_in(number))) &&
             (misread_.empty() || metric_->reduction == Metric::Reduction::kLast)) {
    misread_ = metric_->file.empty() ? fmt::format("'{:.40}', which {} printed at {} s,", harmless(number), source,
                                                   seconds_text(lines.at))
                                     : fmt::format("'{:.40}' in {}", harmless(number), source);
  }
  take_later_numbers({lines.guest, lines.process}, source, line, group);
}

void Gauge::note_long_line(GuestId guest, const std::string& source) {
  long_line_of_ = metric_->reads(guest) ? source : long_line_of_;
}

void Gauge::compare_with(Gauge& as_filed, GuestId guest, const std::string& name) {
  joint_line_of_ = as_filed.matches_[guest] > matches_[guest] ? name : joint_line_of_;
}

void Gauge::report(Measurements& measurements) {
  const long double exact = figure();
  const double rounded = measurements.figures[metric_->name] = static_cast<double>(exact);
  const bool is_computed =
      metric_->reduction == Metric::Reduction::kMean || metric_->reduction == Metric::Reduction::kSum;
  if (is_large_whole(exact) && (!is_computed || whole_sum(values_))) {
    measurements.wholes[metric_->name] = exact;
  } else if (is_computed) {
    const size_t divisor = metric_->reduction == Metric::Reduction::kMean ? values_.size() : 1;
    measurements.sums[metric_->name] = {
        rounded, whole_sum(values_) ? rounded : binary_sum(values_) / static_cast<double>(divisor)};
    if (std::abs(rounded) >= 0x1p53) {
      measurements.warnings.push_back(fmt::format("the metric {} is so large that it is rounded", metric_->name));
    }
  }
  if (!cut_line_of_.empty()) {
    basis_.omission = measurements.warnings.emplace_back(
        fmt::format("the metric {} leaves out a line that {} never finished, whose number may be cut short",
                    metric_->name, cut_line_of_));
  }
  if (!joint_line_of_.empty()) {
    basis_.omission = measurements.warnings.emplace_back(fmt::format(
        "the metric {} leaves out a line that two processes of {} wrote between them", metric_->name, joint_line_of_));
  }
  if (!long_line_of_.empty()) {
    basis_.omission = measurements.warnings.emplace_back(
        fmt::format("the metric {} leaves out what follows the first {} MiB of a line of {}", metric_->name,
                    kLongestLine >> 20, long_line_of_));
  }
  if (!later_numbers_.empty()) {
    values_.insert(values_.end(), later_numbers_.begin(), later_numbers_.end());
    basis_.with_later_numbers = figure();
  }
  measurements.bases[metric_->name] = basis_;
  if (std::isnan(rounded)) {
    measurements.warnings.push_back(
        misread_.empty()
            ? fmt::format("no line of {}{} gave a number for the metric {}",
                          metric_->file.empty() ? "output" : metric_->file, span_ == Span{} ? "" : " within its span",
                          metric_->name)
            : fmt::format("the metric {} has no figure, since {} is not a number", metric_->name, misread_));
  }
}

std::vector<long double> Gauge::take_numbers() {
  later_numbers_.clear();
  return std::exchange(values_, {});
}

void Gauge::widen_range(Basis::Number number) {
  if (basis_.least && std::isnan(basis_.least->value)) {
    return;
  }
  const bool replaces_both = !basis_.least || std::isnan(number.value);
  basis_.least = replaces_both || number.value < basis_.least->value ? number : basis_.least;
  basis_.most = replaces_both || number.value > basis_.most->value ? number : basis_.most;
}

long double Gauge::take(Basis::Writer writer, long double number) {
  widen_range({number, writer.first});
  if (metric_->reduction == Metric::Reduction::kFirst) {
    basis_.own_figures.try_emplace(writer, Basis::OwnFigure{number, values_.size()});
  } else if (metric_->reduction == Metric::Reduction::kLast) {
    basis_.own_figures[writer] = {number, values_.size()};
  }
  return values_.emplace_back(number);
}

// Two commands may print their answers with no newline between, and a progress line has only carriage returns.
void Gauge::take_later_numbers(Basis::Writer writer, const std::string& source, re2::StringPiece line,
                               re2::StringPiece first) {
  if (metric_->reduction == Metric::Reduction::kLast) {
    later_numbers_.clear();
  }
  for (std::array<re2::StringPiece, 2> match{first, first};
       !match[1].empty() && pattern_->Match(line, match[0].end() - line.begin(), line.size(), RE2::UNANCHORED,
                                            match.data(), match.size());) {
    if (const long double number = number_in({match[1].data(), match[1].size()}); !std::isnan(number)) {
      later_numbers_.push_back(number);
      widen_range({number, writer.first});
    } else if (!match[1].empty()) {
      basis_.omission = fmt::format("the metric {} matches a line of {} again, with no number", metric_->name, source);
    }
  }
}

long double Gauge::figure() {
  const bool takes_all =
      metric_->reduction != Metric::Reduction::kFirst && metric_->reduction != Metric::Reduction::kLast;
  return takes_all && !misread_.empty() ? kNoNumber : reduce(metric_->reduction, values_);
}

std::set<GuestId> show_output(const SavedRun& run, std::span<Gauge> gauges, const std::set<GuestId>& finished,
                              const std::function<void(const LogLines&)>& after_each) {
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
    if (after_each) {
      after_each(lines);
    }
  });
  merger.longest_line = Gauge::kLongestLine;
  merger.keeps_writers_apart = true;
  merger.read_all();
  return interleaved;
}

}  // namespace simclock::records
