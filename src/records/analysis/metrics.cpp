#include "records/analysis/metrics.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "records/analysis/log_lines.h"
#include "scenario/patterns.h"

namespace simclock::records {
namespace {

using scenario::Metric;

class Gauge {
 public:
  Gauge(const Metric& metric, size_t guests)
      : metric_(&metric), pattern_(scenario::compile_pattern(metric.pattern)), reads_(guests, metric.from_all) {
    for (const GuestId guest : metric.from) {
      reads_[guest] = true;
    }
  }

  void read(const LogLines& lines) {
    if (!reads_[lines.guest]) {
      return;
    }
    lines.for_each([&](uint64_t, std::string_view text) {
      const re2::StringPiece line(text.data(), text.size());
      double value = 0;
      if (metric_->reduction == Metric::Reduction::kCount
              ? RE2::PartialMatch(line, *pattern_)
              : RE2::PartialMatch(line, *pattern_, &value) && std::isfinite(value)) {
        values_.push_back(value);
      }
    });
  }

  double reduce() {
    using enum Metric::Reduction;
    const auto count = static_cast<double>(values_.size());
    if (values_.empty() && metric_->reduction != kCount) {
      return std::numeric_limits<double>::quiet_NaN();
    }
    const double sum = std::accumulate(values_.begin(), values_.end(), 0.0);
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
        return sum;
      case kMean:
        return sum / count;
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

 private:
  // By nearest rank, so it is always a number that was printed.
  double percentile(size_t percent) {
    const size_t rank = std::max<size_t>((values_.size() * percent + 99) / 100, 1) - 1;
    std::ranges::nth_element(values_, values_.begin() + static_cast<ptrdiff_t>(rank));
    return values_[rank];
  }

  const Metric* metric_;
  std::unique_ptr<RE2> pattern_;
  std::vector<bool> reads_;  // By guest.
  std::vector<double> values_;
};

}  // namespace

std::map<std::string, double> measure(const std::vector<Metric>& metrics, const std::filesystem::path& results) {
  if (metrics.empty()) {
    return {};
  }
  const SavedRun run(results);
  std::vector<Gauge> gauges;
  gauges.reserve(metrics.size());
  for (const Metric& metric : metrics) {
    gauges.emplace_back(metric, run.guest_count());
  }
  LogMerger merger(run, {}, false, [&](const LogLines& lines) {
    for (Gauge& gauge : gauges) {
      gauge.read(lines);
    }
  });
  merger.advance(run.manifest);
  merger.finish();
  std::map<std::string, double> figures;
  for (size_t index = 0; index < metrics.size(); ++index) {
    figures[metrics[index].name] = gauges[index].reduce();
  }
  return figures;
}

}  // namespace simclock::records
