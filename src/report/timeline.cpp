#include "report/timeline.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "records/analysis/event_account.h"
#include "records/analysis/lines_around.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;

constexpr size_t kMostLanes = 24;
constexpr size_t kMostBarsInALane = 300;
constexpr int64_t kPrintingBins = 400;

// Those with a failing line come first, then those that faults struck nearest before it. In the scenario's order.
std::vector<GuestId> guests_to_show(const records::SavedRun& run, std::span<const verdict::FailingLine> failing,
                                    const std::vector<records::FaultSpan>& spans, Instant shown_at) {
  std::map<std::string, Instant> last_struck;
  for (const records::FaultSpan& span : spans) {
    last_struck[span.guest] = span.from <= shown_at ? span.from : last_struck[span.guest];
  }
  for (const verdict::FailingLine& line : failing) {
    last_struck[run.name_of(line.guest)] = kNever;
  }
  std::vector<GuestId> guests(run.guest_count());
  std::iota(guests.begin(), guests.end(), 0);
  std::ranges::stable_sort(guests, std::greater{}, [&](GuestId guest) {
    const auto found = last_struck.find(run.name_of(guest));
    return found == last_struck.end() ? Instant::min() : found->second;
  });
  guests.resize(std::min(guests.size(), kMostLanes));
  std::ranges::sort(guests);
  return guests;
}

// By guest: the bins in which it printed.
std::map<GuestId, std::set<int64_t>> printing_of(const records::SavedRun& run, Duration bin) {
  struct Marker final : records::RecordVisitor {
    void output(GuestId guest, int64_t /*interval*/, const records::Output& output) override {
      if (output.stream != guest::OutputStream::kStrace) {
        bins[guest].insert((output.at - kStart) / bin);
      }
    }
    Duration bin{};
    std::map<GuestId, std::set<int64_t>> bins;
  } marker;
  marker.bin = bin;
  records::read_outputs(run, marker);
  return std::move(marker.bins);
}

}  // namespace

Json bar_of(const records::FaultSpan& span, Instant end) {
  return {{"action", span.action},
          {"from", in_seconds(span.from)},
          {"until", in_seconds(std::min(span.until, end))},
          {"text", span.text}};
}

Json timeline_figures(const records::SavedRun& run, std::span<const verdict::FailingLine> failing) {
  constexpr size_t kLinesBefore = 14;
  constexpr size_t kLinesAfter = 3;
  const Instant end = run.manifest.limit();
  const Instant shown_at = failing.empty() ? end : failing.front().at;
  const Duration bin = std::max<Duration>((end - kStart) / kPrintingBins, 1ns);
  const std::vector<records::FaultSpan> spans = records::fault_spans(records::event_account(run).at("events"));
  auto printing = printing_of(run, bin);
  const auto lane_of = [&](const std::string& name) {
    Json lane{{"name", name.empty() ? "links" : name}, {"bars", Json::array()}, {"marks", Json::array()}};
    for (const records::FaultSpan& span : spans) {
      if (span.guest == name && span.action != "reseed" && lane["bars"].size() < kMostBarsInALane) {
        lane["bars"].push_back(bar_of(span, end));
      }
    }
    return lane;
  };
  Json json{{"bin", in_seconds(bin)}, {"failing", Json::array()}, {"lines", Json::array()}};
  for (const GuestId guest : guests_to_show(run, failing, spans, shown_at)) {
    Json& lane = json["lanes"].emplace_back(lane_of(run.name_of(guest)));
    lane["printed"] = printing[guest];
    for (const verdict::FailingLine& line : failing) {
      line.guest == guest ? lane["marks"].push_back({{"at", in_seconds(line.at)}, {"text", line.text}}) : void();
    }
  }
  json["left_out"] = run.guest_count() - json["lanes"].size();
  if (Json links = lane_of(""); !links["bars"].empty()) {
    json["lanes"].push_back(std::move(links));
  }
  for (const verdict::FailingLine& line : failing) {
    json["failing"].push_back(
        {{"check", line.check}, {"at", in_seconds(line.at)}, {"guest", run.name_of(line.guest)}, {"text", line.text}});
  }
  for (const records::NearbyLine& line : records::lines_around(run, shown_at, kLinesBefore, kLinesAfter)) {
    json["lines"].push_back({{"at", in_seconds(line.at)}, {"guest", run.name_of(line.guest)}, {"text", line.text}});
  }
  return json;
}

}  // namespace simclock::report
