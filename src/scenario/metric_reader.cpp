#include "scenario/metric_reader.h"

#include "scenario/document/budget.h"
#include "scenario/patterns.h"

namespace simclock::scenario {
namespace {

Metric read_metric(const Field& entry, const GuestList& guest_list) {
  using enum Metric::Reduction;
  entry.allow_keys({"from", "match", "reduce"});
  const Field match = entry.require("match");
  Metric metric{.name = entry.key(), .pattern = match.text()};
  for (const Field& source : entry.items_of("from")) {
    const std::vector<GuestId> guests = source.as([&](const std::string& name) { return guest_list.named(name); });
    source.blame([&] { Budget::spend(2 * guests.size() * sizeof(GuestId)); });
    metric.from.insert(metric.from.end(), guests.begin(), guests.end());
    metric.from_all = false;
  }
  std::ranges::sort(metric.from);
  metric.from.erase(std::unique(metric.from.begin(), metric.from.end()), metric.from.end());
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
                                                          {"count", kCount}});
  }
  if (match.as(compile_pattern)->NumberOfCapturingGroups() == 0 && metric.reduction != kCount) {
    match.fail("put brackets round the number, as in 'took ([0-9.]+) ms', or use `reduce: count`");
  }
  return metric;
}

}  // namespace

std::vector<Metric> read_metrics(const std::vector<Field>& entries, const GuestList& guest_list) {
  std::vector<Metric> metrics;
  metrics.reserve(entries.size());
  for (const Field& entry : entries) {
    metrics.push_back(read_metric(entry, guest_list));
  }
  return metrics;
}

}  // namespace simclock::scenario
