#include "report/metric_charts.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "records/analysis/metric_samples.h"
#include "records/analysis/reductions.h"
#include "records/store/run_description.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using scenario::Metric;
using Reduction = Metric::Reduction;
using Binned = std::map<int64_t, double>;

// What one chart draws in one run.
struct ChartSource {
  Metric whole;                 // With no span.
  std::vector<size_t> metrics;  // Those that it stands for.
  std::string title;
  std::string quantity;  // For its axis. A metric with a span is another figure, so it lends no name.
  std::vector<std::pair<Instant, long double>> samples;
};

bool has_span(const Metric& metric) {
  return metric.since.at != kStart || metric.until.at != kNever || !metric.since.printed.empty() ||
         !metric.until.printed.empty();
}

std::vector<ChartSource> read_chart_sources(const records::SavedRun& run, const std::vector<Metric>& metrics) {
  std::vector<ChartSource> sources;
  for (size_t index = 0; index < metrics.size(); ++index) {
    const Metric& metric = metrics[index];
    if (!metric.reads_output()) {
      continue;
    }
    const auto rule_of = [](const Metric& each) {
      return std::tie(each.pattern, each.reduction, each.from_all, each.from);
    };
    auto same = std::ranges::find_if(sources, [&](const auto& each) { return rule_of(each.whole) == rule_of(metric); });
    if (same == sources.end()) {
      const Metric whole{metric.name, metric.pattern, metric.reduction, metric.from_all, metric.from};
      const std::string reduction = records::kReductionNames.at(static_cast<size_t>(metric.reduction));
      same = sources.insert(same, ChartSource{.whole = whole, .quantity = reduction + " of the samples"});
    }
    same->title += (same->metrics.empty() ? "" : ", ") + metric.name;
    same->metrics.push_back(index);
    if (!has_span(metric)) {
      same->quantity = metric.name;
    }
  }
  std::vector<Metric> wholes;
  std::ranges::transform(sources, std::back_inserter(wholes), &ChartSource::whole);
  for_each_sample(run, wholes, [&](const records::Sample& sample) {
    if (!std::isnan(sample.value)) {
      sources[sample.metric].samples.emplace_back(sample.at, sample.value);
    }
  });
  return sources;
}

// A stretch with no lines has a figure too, and an outage must show as that.
bool adds_up(const ChartSource& source) {
  return source.whole.reduction == Reduction::kCount || source.whole.reduction == Reduction::kSum;
}

// One number is no history.
bool has_history(const ChartSource& source) {
  return !source.samples.empty() && source.samples.front().first != source.samples.back().first;
}

// The p99 of ten samples is only their largest, and a count of one or two is only noise.
Duration bin_width(const ChartSource& source, Instant end, int64_t fewest_samples = 0) {
  constexpr int64_t kFewestBins = 25;
  const Reduction reduction = source.whole.reduction;
  const int64_t needed = reduction == Reduction::kP999                     ? 2000
                         : reduction == Reduction::kP99                    ? 200
                         : reduction == Reduction::kP90 || adds_up(source) ? 20
                                                                           : fewest_samples;
  const Duration busy = source.samples.back().first - source.samples.front().first;
  const Duration wanted = std::min(busy / std::ssize(source.samples) * needed, busy / kFewestBins);
  return TimeAxis(std::max(end, kStart + wanted * static_cast<int64_t>(TimeAxis::kMostBins)), 10ms).width();
}

// Bin 0 begins at `origin`.
Binned put_in_bins(const ChartSource& source, Instant origin, Duration width, Instant end) {
  const auto bin_of = [&](Instant at) { return (at - origin) / width - ((at - origin) % width < 0ns ? 1 : 0); };
  Binned figures;
  std::vector<long double> values;
  for (auto sample = source.samples.begin(); sample != source.samples.end(); values.clear()) {
    const int64_t bin = bin_of(sample->first);
    for (; sample != source.samples.end() && bin_of(sample->first) <= bin; ++sample) {
      values.push_back(sample->second);
    }
    figures[bin] = static_cast<double>(records::reduce(source.whole.reduction, values));
  }
  if (adds_up(source)) {
    for (int64_t bin = bin_of(kStart + width - 1ns); bin < bin_of(end); ++bin) {
      figures.try_emplace(bin, 0);
    }
  }
  return figures;
}

// One run of a study, as its charts need it.
struct ChartedRun {
  size_t group = 0;
  std::string folder;
  nlohmann::json events = nlohmann::json::array();  // As in its summary.
  Instant end;
  Instant origin;
  std::map<std::string, Binned> lines;  // By the chart's title.
};

std::vector<ChartedRun> choose_runs(const StudyTable& table, const std::filesystem::path& study_folder) {
  constexpr size_t kMostGroups = 12;
  constexpr size_t kMostRunsOfGroup = 10;
  std::vector<ChartedRun> runs;
  for (size_t group = 0; group < std::min(table.groups.size(), kMostGroups); ++group) {
    const std::vector<size_t>& rows = table.groups[group].completed;
    for (const size_t row : std::span(rows).first(std::min(rows.size(), kMostRunsOfGroup))) {
      const std::string& folder = table.rows[row].back();
      const auto summary = nlohmann::json::parse(read_file(study_folder / folder / "summary.json"));
      runs.push_back({group, folder, summary.value("events", nlohmann::json::array()),
                      at_ns(std::llround(summary.value("virtual_seconds", 0.0) * 1e9))});
    }
  }
  return runs;
}

// The end of an `after`, a program's own restart and a reseeding are nothing that the experiment does to the system.
std::optional<Instant> first_event_of(const ChartedRun& run) {
  for (const nlohmann::json& event : run.events) {
    if (const std::string action = event.at("action");
        action != "release" && action != "restart" && action != "reseed") {
      return at_ns(event.at("at_ns").get<int64_t>());
    }
  }
  return std::nullopt;
}

// Faults that follow a `when` come at another time in each run, and would blur the mean. Returns whether it did.
bool align_on_first_events(std::vector<ChartedRun>& runs) {
  std::vector<std::optional<Instant>> firsts;
  std::ranges::transform(runs, std::back_inserter(firsts), first_event_of);
  if (std::ranges::count(firsts, std::optional<Instant>()) > 0 ||
      std::ranges::count(firsts, firsts.front()) == std::ssize(firsts)) {
    return false;
  }
  for (size_t run = 0; run < runs.size(); ++run) {
    runs[run].origin = firsts[run].value_or(kStart);
  }
  return true;
}

// What a study's chart has in common for all its runs.
struct ChartFrame {
  std::string title;
  std::string quantity;
  Duration width;  // Of its bins.
};

// Gives each run its lines, and returns each chart's frame. The first run that has a history for it sets that.
std::vector<ChartFrame> draw_lines(std::vector<ChartedRun>& runs, const StudyTable& table,
                                   const std::filesystem::path& study_folder) {
  const auto sources_of = [&](const ChartedRun& charted) -> std::vector<ChartSource> {
    try {
      const records::SavedRun run(study_folder / charted.folder);
      const auto other = table.other_metrics.find(charted.folder);
      return read_chart_sources(run, other == table.other_metrics.end() ? run.scenario.metrics : other->second);
    } catch (const std::runtime_error&) {
      return {};  // `verify` names the damage, and the tables need only the summary.
    }
  };
  const Instant end = std::ranges::max(runs, {}, &ChartedRun::end).end;
  constexpr int64_t kFewestSamples = 2;  // In a bin, so that a run that prints steadily is missing from no mean.
  std::vector<ChartFrame> frames;
  const auto frame_of = [&](const ChartSource& source) {
    return std::ranges::find(frames, source.title, &ChartFrame::title);
  };
  const auto draw = [&](ChartedRun& run, bool may_add_frames) {
    for (const ChartSource& source : sources_of(run)) {
      if (may_add_frames && has_history(source) && frame_of(source) == frames.end()) {
        frames.push_back({source.title, source.quantity, bin_width(source, end, kFewestSamples)});
      }
      if (const auto frame = frame_of(source); frame != frames.end()) {
        run.lines[source.title] = put_in_bins(source, run.origin, frame->width, run.end);
      }
    }
  };
  size_t drawn = 0;
  for (; drawn < runs.size() && frames.empty(); ++drawn) {
    draw(runs[drawn], true);
  }
  // Those before it may have had too few samples to set a width, and still have a line.
  constexpr size_t kMostAtOnce = 8;  // Each holds all its samples.
  compute_in_parallel(frames.empty() ? 0 : runs.size(), kMostAtOnce, [&](size_t run) {
    if (run + 1 != drawn) {
      draw(runs[run], false);
    }
  });
  return frames;
}

// Each point is the bin, the mean, its margin and the number of runs.
nlohmann::json mean_line(const std::vector<ChartedRun>& runs, size_t group, const std::string& title) {
  std::map<int64_t, std::vector<long double>> figures;
  for (const ChartedRun& run : runs) {
    if (const auto line = run.lines.find(title); run.group == group && line != run.lines.end()) {
      for (const auto& [bin, figure] : line->second) {
        figures[bin].push_back(figure);
      }
    }
  }
  auto points = nlohmann::json::array();
  for (const auto& [bin, values] : figures) {
    const Estimate estimate = estimate_mean(values);
    points.push_back(
        {bin, estimate.mean, estimate.margin ? nlohmann::json(*estimate.margin) : nlohmann::json(), estimate.samples});
  }
  return points;
}

}  // namespace

nlohmann::json metric_charts(const records::SavedRun& run) {
  const std::vector<Metric>& metrics = run.scenario.metrics;
  const auto spans = spans_of(metrics, run);
  const Instant end = run.manifest.limit();
  auto charts = nlohmann::json::array();
  for (const ChartSource& source : read_chart_sources(run, metrics)) {
    if (!has_history(source)) {
      continue;
    }
    auto shaded = nlohmann::json::array();
    for (const size_t metric : source.metrics) {
      if (const auto* span = std::get_if<records::Span>(&spans[metric]); span != nullptr && *span != records::Span{}) {
        shaded.push_back({{"name", metrics[metric].name},
                          {"since", in_seconds(span->since)},
                          {"until", in_seconds(std::min(span->until, end))}});
      }
    }
    const Duration width = bin_width(source, end);
    charts.push_back({{"title", source.title},
                      {"bin", in_seconds(width)},
                      {"spans", shaded},
                      {"points", put_in_bins(source, kStart, width, end)}});
  }
  return charts;
}

nlohmann::json metric_charts(const StudyTable& table, const std::filesystem::path& study_folder) {
  std::vector<ChartedRun> runs = table.metrics == 0 ? std::vector<ChartedRun>{} : choose_runs(table, study_folder);
  if (runs.empty()) {
    return nullptr;
  }
  nlohmann::json all{{"is_aligned", align_on_first_events(runs)}, {"charts", nlohmann::json::array()}};
  for (const auto& [title, quantity, width] : draw_lines(runs, table, study_folder)) {
    nlohmann::json chart{{"title", title}, {"quantity", quantity}, {"bin", in_seconds(width)}};
    for (size_t group = 0; group <= runs.back().group; ++group) {
      chart["means"].push_back(mean_line(runs, group, title));
    }
    for (ChartedRun& run : runs) {
      chart["lines"].push_back(run.lines[title]);
    }
    all["charts"].push_back(std::move(chart));
  }
  for (const ChartedRun& run : runs) {
    constexpr size_t kMostEvents = 200;
    auto events = nlohmann::json::array();
    for (size_t index = 0; index < std::min(run.events.size(), kMostEvents); ++index) {
      const nlohmann::json& event = run.events[index];
      events.push_back({{"at", in_seconds(at_ns(event.at("at_ns").get<int64_t>()) - run.origin)},
                        {"action", event.at("action")},
                        {"text", event.at("text")}});
    }
    all["runs"].push_back(
        {{"group", run.group}, {"folder", run.folder}, {"events", events}, {"event_count", run.events.size()}});
  }
  return all["charts"].empty() ? nullptr : all;
}

}  // namespace simclock::report
