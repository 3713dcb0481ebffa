#include "records/analysis/metrics.h"

#include <fmt/format.h>

#include "events/line_ends.h"
#include "records/analysis/gauge.h"
#include "records/analysis/metrics_of_files.h"
#include "records/analysis/reductions.h"
#include "records/analysis/text.h"
#include "scenario/patterns.h"

namespace simclock::records {
namespace {

using scenario::Metric;

// Finds the instant of one end of a span.
class EndFinder {
 public:
  explicit EndFinder(const scenario::SpanEnd& end)
      : end_(&end), pattern_(end.printed.empty() ? nullptr : scenario::compile_pattern(end.printed)), at_(end.at) {}

  [[nodiscard]] bool is_sought() const { return pattern_ && at_ == kNever; }
  [[nodiscard]] Instant at() const { return at_; }

  void read(const LogLines& lines) {
    if (is_sought() && std::ranges::binary_search(end_->by, lines.guest)) {
      const std::string text = valid_utf8(lines.text);
      LogLines{.text = text}.for_each([&](uint64_t, std::string_view line) {
        at_ = RE2::PartialMatch(events::as_matched(line, *pattern_), *pattern_) ? lines.at : at_;
      });
    }
  }

 private:
  const scenario::SpanEnd* end_;
  std::unique_ptr<RE2> pattern_;
  Instant at_;
};

// An empty span would pass any check of a count. The reasons name no instant, so that a study can count them together.
std::variant<Span, std::string> span_between(const EndFinder& since, const EndFinder& until, const Metric& metric,
                                             Instant end) {
  if (since.is_sought()) {
    return fmt::format("no line matched '{}', which begins its span", metric.since.printed);
  }
  if (since.at() > kStart && since.at() >= std::min(until.at(), end)) {
    return fmt::format("{} had ended when its span was to begin", since.at() >= end ? "the run" : "its `until`");
  }
  if (until.is_sought()) {
    return fmt::format("no line from the start of its span on matched '{}', which ends its span", metric.until.printed);
  }
  return Span{since.at(), until.at()};
}

void look_for_joint_lines(const SavedRun& run, const std::set<GuestId>& guests, std::vector<Gauge>& gauges,
                          std::vector<Gauge>& as_filed) {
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

void measure_output(const std::vector<Metric>& metrics, const SavedRun& run, const std::set<GuestId>& finished,
                    Measurements& measurements) {
  const auto spans = spans_of(metrics, run);
  std::vector<Gauge> gauges;
  std::vector<Gauge> as_filed;
  for (size_t index = 0; index < metrics.size(); ++index) {
    const Metric& metric = metrics[index];
    if (const auto* why = std::get_if<std::string>(&spans[index])) {
      measurements.figures[metric.name] = kNoNumber;
      measurements.bases[metric.name] = {};
      measurements.warnings.push_back(fmt::format("the metric {} has no figure, since {}", metric.name, *why));
    } else if (metric.reads_output()) {
      gauges.emplace_back(metric, std::get<Span>(spans[index]));
      as_filed.emplace_back(metric, std::get<Span>(spans[index]));
    }
  }
  if (gauges.empty()) {
    return;
  }
  if (const std::set<GuestId> interleaved = show_output(run, gauges, finished); !interleaved.empty()) {
    look_for_joint_lines(run, interleaved, gauges, as_filed);
  }
  for (Gauge& gauge : gauges) {
    gauge.report(measurements);
  }
}

}  // namespace

std::vector<std::variant<Span, std::string>> spans_of(const std::vector<Metric>& metrics, const SavedRun& run) {
  std::vector<std::pair<EndFinder, EndFinder>> ends;
  Filter printers{std::vector<bool>(run.guest_count())};
  for (const Metric& metric : metrics) {
    ends.emplace_back(metric.since, metric.until);
    for (const scenario::SpanEnd* end : {&metric.since, &metric.until}) {
      std::ranges::for_each(end->by, [&](GuestId guest) { printers.guests[guest] = true; });
    }
  }
  LogMerger merger(run, printers, false, [&](const LogLines& lines) {
    for (auto& [since, until] : ends) {
      // One pattern at both ends gives the time between its first two lines.
      if (since.is_sought()) {
        since.read(lines);
      } else if (lines.at > since.at()) {
        until.read(lines);
      }
    }
  });
  merger.keeps_writers_apart = true;
  if (std::ranges::count(printers.guests, true) > 0) {
    merger.read_all();
  }
  std::vector<std::variant<Span, std::string>> spans;
  for (size_t index = 0; index < metrics.size(); ++index) {
    spans.push_back(span_between(ends[index].first, ends[index].second, metrics[index], run.manifest.limit()));
  }
  return spans;
}

Measurements measure(const std::vector<Metric>& metrics, const std::filesystem::path& results,
                     const std::set<GuestId>& finished) {
  if (metrics.empty()) {
    return {};
  }
  const SavedRun run(results);
  require(run.manifest.complete, "the records stop before the end of the run");
  Measurements measurements;
  measure_output(metrics, run, finished, measurements);
  measure_files(metrics, run, finished, measurements);
  return measurements;
}

}  // namespace simclock::records
