#include "verdict/failing_line.h"

#include <algorithm>
#include <cmath>

#include "base/utf8.h"
#include "events/line_ends.h"
#include "records/analysis/assertions.h"
#include "records/analysis/log_lines.h"
#include "records/analysis/metrics.h"
#include "scenario/patterns.h"

namespace simclock::verdict {
namespace {

std::optional<FailingLine> line_past_bounds(const scenario::Check& check, const scenario::Metric& metric,
                                            const records::SavedRun& run) {
  using Reduction = scenario::Metric::Reduction;
  constexpr size_t kLongestShown = 500;
  const auto bound = [](const std::string& text, double absent) {
    return text.empty() ? absent : std::strtod(text.c_str(), nullptr);
  };
  const double most = bound(check.at_most, HUGE_VAL);
  const double least = bound(check.at_least, -HUGE_VAL);
  const auto span = records::spans_of({metric}, run).front();
  if (!metric.reads_output() || !std::holds_alternative<records::Span>(span)) {
    return std::nullopt;
  }
  const auto pattern = scenario::compile_pattern(metric.pattern);
  const bool counts = metric.reduction == Reduction::kCount;
  const bool adds_up = counts || metric.reduction == Reduction::kSum;
  std::optional<FailingLine> found;
  bool is_final = false;
  double total = 0;
  const auto read = [&](const records::LogLines& lines, std::string_view whole) {
    const std::string text = valid_utf8(whole);
    const re2::StringPiece line = events::as_matched(text, *pattern);
    std::string number = "1";
    if (counts ? RE2::PartialMatch(line, *pattern) : RE2::PartialMatch(line, *pattern, &number)) {
      const double value = std::strtod(number.c_str(), nullptr);
      total += value;
      found = {check.name, lines.at, lines.guest, valid_utf8(text.substr(0, kLongestShown))};
      is_final = adds_up ? total > most : value > most || (value < least && metric.reduction != Reduction::kMax);
    }
  };
  records::LogMerger merger(run, {}, false, [&](const records::LogLines& lines) {
    if (metric.reads(lines.guest) && std::get<records::Span>(span).has(lines.at)) {
      lines.for_each([&](uint64_t /*number*/, std::string_view line) { is_final ? void() : read(lines, line); });
    }
  });
  merger.keeps_writers_apart = true;
  merger.read_all();
  return found;
}

}  // namespace

std::optional<FailingLine> failing_line_of(const scenario::Check& check, const scenario::Scenario& scenario,
                                           const records::SavedRun& run) try {
  if (check.kind == scenario::Check::Kind::kMetric) {
    return line_past_bounds(check, *std::ranges::find(scenario.metrics, check.metric, &scenario::Metric::name), run);
  }
  const auto broken = check.kind == scenario::Check::Kind::kAssertions
                          ? records::first_broken_assertion(run, check.guests)
                          : std::nullopt;
  return broken ? std::optional(FailingLine{check.name, broken->at, broken->guest, broken->text}) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;  // The check or the audit says what cannot be read.
}

std::optional<FailingLine> failing_line_of(const std::string& reason, const records::SavedRun& run) {
  const size_t colon = reason.find(": ");
  const auto guest = std::ranges::find(run.scenario.guests, reason.substr(0, colon), &scenario::Guest::name);
  if (colon == std::string::npos || guest == run.scenario.guests.end()) {
    return std::nullopt;
  }
  const Instant end = run.manifest.limit();
  return FailingLine{"", end < kStart + run.scenario.duration ? std::max(end - scenario::kEndDelay, kStart) : end,
                     static_cast<GuestId>(guest - run.scenario.guests.begin()),
                     reason.substr(colon + 2, reason.find('\n') - colon - 2)};
}

}  // namespace simclock::verdict
