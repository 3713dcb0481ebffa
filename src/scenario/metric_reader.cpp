#include "scenario/metric_reader.h"

#include <fmt/format.h>

#include "scenario/command_after_run.h"
#include "scenario/document/budget.h"
#include "scenario/patterns.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

std::vector<GuestId> read_sources(const std::vector<Field>& names, const GuestList& guest_list) {
  std::vector<GuestId> all;
  for (const Field& source : names) {
    const std::vector<GuestId> guests = source.as([&](const std::string& name) { return guest_list.named(name); });
    source.blame([&] { Budget::spend(2 * guests.size() * sizeof(GuestId)); });
    all.insert(all.end(), guests.begin(), guests.end());
  }
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

SpanEnd read_span_end(const Field& end, const GuestList& guest_list) {
  if (!end.is_map()) {
    return {kStart + end.as(parse_duration)};
  }
  end.allow_keys({"printed", "by"});
  const Field printed = end.require("printed");
  printed.as(compile_pattern);
  if (printed.text().empty()) {
    printed.fail("the pattern is empty");
  }
  return {kNever, printed.text(), read_sources(end.require("by").items(), guest_list)};
}

void read_span(const Field& entry, const GuestList& guest_list, Metric& metric) {
  for (const auto& [key, end] : {std::pair{"since", &metric.since}, {"until", &metric.until}}) {
    if (const auto field = entry.find(key); field && !metric.file.empty()) {
      field->fail("the lines of a `file` have no times. Have the program print them, or pick them with a `command`");
    } else if (field) {
      *end = read_span_end(*field, guest_list);
    }
  }
  if (metric.since.printed.empty() && metric.until.printed.empty() && metric.until.at <= metric.since.at) {
    entry.require("until").fail("it must be later than 'since'");
  }
}

std::string parse_path_among_files(const std::string& text) {
  const std::filesystem::path path(text);
  if (text.empty() || path.is_absolute() || std::count(path.begin(), path.end(), "..") > 0) {
    throw InputError(
        fmt::format("'{}' is no path within a guest's working folder. Write it as it is under guests/NAME/files in the "
                    "results, where a volume is {}NAME",
                    text, kVolumeFolderPrefix));
  }
  return text;
}

void read_lines_to_match(const Field& entry, const GuestList& guest_list, Metric& metric) {
  using enum Metric::Reduction;
  entry.allow_keys({"from", "match", "reduce", "file", "since", "until"});
  entry.read("file", metric.file, parse_path_among_files);
  read_span(entry, guest_list, metric);
  const Field match = entry.require("match");
  metric.pattern = match.text();
  if (const auto reduce = entry.find("reduce")) {
    metric.reduction = reduce->choice<Metric::Reduction>({{"last", kLast},
                                                          {"first", kFirst},
                                                          {"min", kMin},
                                                          {"max", kMax},
                                                          {"sum", kSum},
                                                          {"mean", kMean},
                                                          {"median", kMedian},
                                                          {"p90", kP90},
                                                          {"p99", kP99},
                                                          {"p999", kP999},
                                                          {"count", kCount}});
  }
  if (match.as(compile_pattern)->NumberOfCapturingGroups() == 0 && metric.reduction != kCount) {
    match.fail("put brackets round the number, as in 'took ([0-9.]+) ms', or use `reduce: count`");
  }
}

}  // namespace

void read_metrics(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                  Scenario& scenario) {
  for (const Field& entry : entries) {
    entry.allow_keys({"from", "match", "reduce", "file", "since", "until", "command", "timeout"});
    const std::vector<Field> sources = entry.items_of("from");
    Metric metric{.name = entry.key(), .from_all = sources.empty(), .from = read_sources(sources, guest_list)};
    if (entry.find("command")) {
      for (const char* key : {"match", "reduce", "file", "since", "until"}) {
        if (const auto idle = entry.find(key)) {
          idle->fail("this does not go with 'command', which prints the whole figure");
        }
      }
      metric.command = read_command_after_run(entry, file, "the metric will be null", scenario.warnings);
    } else {
      read_lines_to_match(entry, guest_list, metric);
    }
    scenario.metrics.push_back(std::move(metric));
  }
}

}  // namespace simclock::scenario
