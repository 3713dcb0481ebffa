#include "records/analysis/metric_samples.h"

#include <fmt/compile.h>

#include <cmath>

#include "records/analysis/gauge.h"
#include "records/analysis/kept_outcome.h"
#include "records/analysis/reductions.h"
#include "records/analysis/text.h"

namespace simclock::records {

void for_each_sample(const SavedRun& run, const std::vector<scenario::Metric>& metrics,
                     const std::function<void(const Sample&)>& take) {
  const auto spans = spans_of(metrics, run);
  std::vector<Gauge> gauges;
  std::vector<size_t> places;
  for (size_t index = 0; index < metrics.size(); ++index) {
    // Releases before 0.8.0 kept only a metric's name.
    if (const Span* span = std::get_if<Span>(&spans[index]);
        span != nullptr && metrics[index].reads_output() && !metrics[index].pattern.empty()) {
      gauges.emplace_back(metrics[index], *span);
      places.push_back(index);
    }
  }
  if (gauges.empty()) {
    return;
  }
  show_output(run, gauges, finished_guests_kept(run.folder), [&](const LogLines& lines) {
    for (size_t gauge = 0; gauge < gauges.size(); ++gauge) {
      for (const long double value : gauges[gauge].take_numbers()) {
        take({places[gauge], lines.at, lines.guest, value});
      }
    }
  });
}

void write_metrics_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  constexpr size_t kBytesInChunk = 1 << 16;
  std::string text = "time_ns,guest,metric,value\n";
  for_each_sample(run, run.scenario.metrics, [&](const Sample& sample) {
    if (!filter.has(sample.guest) || !filter.has(sample.at)) {
      return;
    }
    const std::string value = std::isnan(sample.value)       ? ""
                              : is_large_whole(sample.value) ? fmt::format("{:.0f}", sample.value)
                                                             : fmt::to_string(static_cast<double>(sample.value));
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{},{},{},{}\n"), to_ns(sample.at),
                   csv_field(run.name_of(sample.guest)), csv_field(run.scenario.metrics[sample.metric].name), value);
    if (text.size() >= kBytesInChunk) {
      out.write(as_view(std::exchange(text, {})));
    }
  });
  out.write(as_view(text));
}

}  // namespace simclock::records
