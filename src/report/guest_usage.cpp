#include "report/guest_usage.h"

#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using guest::Usage;
using records::SavedRun;

constexpr std::array kDrawn = {Usage::kCpu,       Usage::kRunQueue,     Usage::kDiskBusy, Usage::kDiskWait,
                               Usage::kDiskQueue, Usage::kBytesWritten, Usage::kMemory,   Usage::kCache};
constexpr size_t kLinesInChart = 6;
constexpr size_t kMostGuestsAllDrawn = 100;

template <class Take>
void for_each_sample(const SavedRun& run, Take take) {
  struct Visitor final : records::RecordVisitor {
    explicit Visitor(Take taker) : take(taker) {}
    void usage(GuestId guest, int64_t interval, const Usage::Figures& figures) override {
      take(guest, records::start_of(interval), figures);
    }
    Take take;
  } visitor(take);
  const records::TapeDeck deck = run.open_tapes({.usage = true});
  for (records::TapeReader* tape : deck.tapes()) {
    tape->read(0, run.manifest.end_interval(), visitor);
  }
}

// For each guest: its sums, and its highest levels.
std::vector<Usage::Figures> totals_of(const SavedRun& run) {
  Usage::Figures none;
  for (size_t figure = 0; figure < none.size(); ++figure) {
    none[figure] = Usage::is_level(figure) ? Usage::kUnknown : 0;
  }
  std::vector<Usage::Figures> totals(run.guest_count(), none);
  for_each_sample(run, [&](GuestId guest, Instant /*start*/, const Usage::Figures& figures) {
    for (const Usage::Figure figure : kDrawn) {
      int64_t& total = totals[guest][figure];
      total = Usage::is_level(figure) ? std::max(total, figures[figure]) : total + figures[figure];
    }
  });
  return totals;
}

// The numbers below `count` that are worth most.
template <class Worth>
std::vector<uint32_t> foremost(size_t count, size_t most, Worth worth) {
  std::vector<uint32_t> all(count);
  std::iota(all.begin(), all.end(), 0);
  std::vector<uint32_t> top(std::min(count, most));
  const auto rank = [&](uint32_t number) { return std::pair(worth(number), ~number); };
  std::ranges::partial_sort_copy(all, top, std::greater(), rank, rank);
  return top;
}

// Of one guest, or of all in a group together.
struct Series {
  std::string name;
  size_t guests = 0;
  std::vector<Usage::Figures> bins;  // Empty unless it is drawn. A level is held as its change.

  void add(size_t bin, const Usage::Figures& figures) {
    if (!bins.empty()) {
      std::ranges::transform(bins[bin], figures, bins[bin].begin(), std::plus());
    }
  }
};

Json drawn_among(const std::vector<Series>& all) {
  Json list = Json::array();
  for (const Series& series : all) {
    if (series.bins.empty()) {
      continue;
    }
    list.push_back({{"name", series.name}, {"guests", series.guests}});
    for (const Usage::Figure figure : kDrawn) {
      Json& values = list.back()[std::string(Usage::kNames[figure])];
      for (int64_t level = 0; const Usage::Figures& bin : series.bins) {
        values.push_back(Usage::is_level(figure) ? level += bin[figure] : bin[figure]);
      }
    }
  }
  return list;
}

}  // namespace

Json usage_figures(const SavedRun& run) {
  if (run.segment_version() < records::kVersionWithUsage) {
    return nullptr;
  }
  const TimeAxis axis(run.manifest.limit(), records::kInterval);
  const std::vector<Usage::Figures> totals = totals_of(run);
  std::vector<Series> guests;
  std::vector<Series> groups;
  std::vector<uint32_t> group_of;
  for (const scenario::Guest& guest : run.scenario.guests) {
    guests.push_back({guest.name, 1});
    if (groups.empty() || groups.back().name != guest.group) {
      groups.push_back({guest.group});
    }
    ++groups.back().guests;
    group_of.push_back(groups.size() - 1);
  }
  Json json{{"bin", in_seconds(axis.width())}};
  for (const Usage::Figure figure : kDrawn) {
    const size_t most = guests.size() <= kMostGuestsAllDrawn ? guests.size() : kLinesInChart;
    for (const GuestId guest : foremost(guests.size(), most, [&](GuestId each) { return totals[each][figure]; })) {
      guests[guest].bins.resize(axis.size());
    }
    for (Json& values = json["totals"][std::string(Usage::kNames[figure])]; const Usage::Figures& total : totals) {
      values.push_back(total[figure]);
    }
  }
  for (const uint32_t group :
       foremost(groups.size(), kLinesInChart, [&](uint32_t each) { return groups[each].guests; })) {
    groups[group].bins.resize(axis.size());
  }
  std::vector<Usage::Figures> levels(guests.size());
  for_each_sample(run, [&](GuestId guest, Instant start, Usage::Figures figures) {
    for (const Usage::Figure figure : kDrawn) {
      if (Usage::is_level(figure)) {
        const int64_t level = std::max<int64_t>(figures[figure], 0);
        figures[figure] = level - std::exchange(levels[guest][figure], level);
      }
    }
    guests[guest].add(axis.bin_of(start), figures);
    groups[group_of[guest]].add(axis.bin_of(start), figures);
  });
  json.update({{"guests", drawn_among(guests)}, {"groups", drawn_among(groups)}});
  return json;
}

}  // namespace simclock::report
