#include "report/links.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "network/cued_links.h"
#include "network/link_events.h"
#include "network/port_id.h"
#include "records/analysis/journeys.h"
#include "records/analysis/past_events.h"
#include "records/analysis/port_samples.h"
#include "records/analysis/text.h"
#include "report/background_use.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using network::PortId;
using network::PortNumbering;
using records::SavedRun;

constexpr size_t kPortsInTable = 12;
constexpr size_t kPortsInChart = 5;

// A run may end just after an interval has begun, and over so short a time one packet would fill any link.
constexpr Duration kLeastTimeToJudgeUse = 10ms;
constexpr double kLeastBitsToJudgeUse = 10 * 8 * kEthernetMtu;

constexpr double kLeastUseThatShows = 0.001;

uint64_t bits_of(uint64_t packets, uint64_t bytes) { return 8 * (bytes + packets * kLinkOverheadBytes); }

// A quiet port is sampled only when its bytes add up to 1% of what an interval can carry. A sample below this may
// therefore have gathered ever since the port's last one, and is spread over that time.
constexpr double kUseOfASampleThatGathered = 0.02;

struct Sample {
  PortId port = 0;
  Instant from;
  Instant last_interval;  // Its start.
  PortTotals totals;
};

class Samples {
 public:
  using Take = std::function<void(const Sample&)>;

  static void for_each(const SavedRun& run, const std::vector<PortTotals>& replayed, Take take) {
    Samples samples(run, replayed, records::decisions_of(run), std::move(take));
    records::for_each_port_sample_batch(run, {}, [&](int64_t interval, std::span<const records::PortSample> batch) {
      for (const records::PortSample& sample : batch) {
        samples.add(interval, sample);
      }
    });
    samples.add_background_alone();
  }

 private:
  Samples(const SavedRun& run, const std::vector<PortTotals>& replayed, const events::Decisions& decisions, Take take)
      : ports_(run.scenario),
        replayed_(replayed),
        take_(std::move(take)),
        sampled_until_(ports_.count()),
        background_(run.scenario, decisions),
        limit_(run.manifest.limit()),
        is_traced_(run.scenario.trace != scenario::TraceLevel::kOff) {
    const scenario::Network& network = run.scenario.network;
    for (const scenario::LinkChange& change : network::link_changes(network, decisions)) {
      for (const PortId port : {2 * change.link, 2 * change.link + 1}) {
        bandwidths_[{port, change.at}] = network.spec_towards(change.spec, port).bandwidth;
      }
    }
    for (GuestId guest = 0; guest < run.guest_count(); ++guest) {
      if (run.scenario.guests[guest].fastest_access) {
        follow_access_link(run, decisions, guest);
      }
    }
  }

  void follow_access_link(const SavedRun& run, const events::Decisions& decisions, GuestId guest) {
    for (const PortId port : {ports_.uplink(guest), ports_.downlink(guest)}) {
      const auto changes = network::events_of_access_link(run.scenario, decisions, port);
      changes->hear(run.manifest.limit());
      for (scenario::LinkSpec spec = ports_.spec(port); changes->next_at() < run.manifest.limit();) {
        const Instant at = changes->next_at();
        changes->pass(at, spec);
        bandwidths_[{port, at}] = spec.bandwidth;
      }
    }
  }

  void add(int64_t interval, const records::PortSample& sample) {
    const Instant start = records::start_of(interval);
    const Instant end = start + records::kInterval;
    const Instant previous = std::min(start, std::exchange(sampled_until_[sample.port], end));
    // A packet counts in the interval in which it starts, so the sum can pass what the link could send.
    const auto use_of = [&](uint64_t bits, Instant from, Instant until) {
      const double least = std::min(kLeastBitsToJudgeUse, capacity(sample.port, from, end));
      const double room = capacity(sample.port, from, std::max(until, start + kLeastTimeToJudgeUse));
      return std::min(static_cast<double>(bits) / std::max(room, least), 1.0);
    };
    const uint64_t bits = bits_of(sample.packets, sample.bytes);
    const bool has_gathered = use_of(bits, start, end) < kUseOfASampleThatGathered;
    const Instant from = has_gathered ? previous : start;
    // What was in flight at the end took none of the run's time.
    const double use = is_traced_ && start < limit_ && limit_ < end
                           ? use_of(bits - std::min(bits, replayed_[sample.port].bits_after_end), from, limit_)
                       : has_gathered || start < limit_ ? use_of(bits, from, end)
                                                        : 0;
    take_({sample.port,
           from,
           start,
           {sample.packets, sample.bytes, sample.drops, sample.peak_queue_bytes, use, sample.peak_wait}});
    if (background_.ports().contains(sample.port)) {
      add_background(sample.port, start, start, use);
    }
  }

  // Over the intervals that start from `first` to `last`, in all of which it is alike.
  void add_background(PortId port, Instant first, Instant last, double guests_use = 0) {
    const double use = guests_use + background_.mean(port, first, std::min(first + records::kInterval, limit_));
    take_({port, first, last, {.peak_use = std::min(use, 1.0)}});
  }

  void add_background_alone() {
    const auto floor_of = [](Instant at) { return records::start_of(records::interval_of(at)); };
    for (const auto& [port, shares] : background_.ports()) {
      for (auto step = shares.begin(); step != shares.end() && step->first < limit_; ++step) {
        const Instant until = std::next(step) == shares.end() ? limit_ : std::min(std::next(step)->first, limit_);
        const Instant first = floor_of(step->first);
        const Instant last = floor_of(until - 1ns);
        add_background(port, first, first);
        add_background(port, last, last);
        if (last - first > records::kInterval) {
          add_background(port, first + records::kInterval, last - records::kInterval);
        }
      }
    }
  }

  // The bits that it could have sent.
  [[nodiscard]] double capacity(PortId port, Instant from, Instant until) const {
    auto later = bandwidths_.upper_bound({port, from});
    const bool changed = later != bandwidths_.begin() && std::prev(later)->first.first == port;
    Bandwidth bandwidth = changed ? std::prev(later)->second : ports_.spec(port).bandwidth;
    double bits = 0;
    const auto go_on_to = [&](Instant at) {
      bits += static_cast<double>(bandwidth.bits_per_second) * in_seconds(at - std::exchange(from, at));
    };
    for (; later != bandwidths_.end() && later->first < std::pair(port, until); ++later) {
      go_on_to(later->first.second);
      bandwidth = later->second;
    }
    go_on_to(until);
    return bits;
  }

  PortNumbering ports_;
  const std::vector<PortTotals>& replayed_;
  Take take_;
  std::vector<Instant> sampled_until_;
  BackgroundUse background_;
  Instant limit_;
  bool is_traced_;
  std::map<std::pair<PortId, Instant>, Bandwidth> bandwidths_;  // From each change on.
};

// Ports whose `worth` is zero are left out.
template <class Worth>
std::vector<PortId> top_ports(const std::vector<PortTotals>& ports, Worth worth) {
  std::vector<PortId> ids;
  for (PortId port = 0; port < ports.size(); ++port) {
    if (std::invoke(worth, ports[port]) > 0) {
      ids.push_back(port);
    }
  }
  std::vector<PortId> top(std::min(ids.size(), kPortsInTable));
  const auto rank = [&](PortId port) { return std::tuple(std::invoke(worth, ports[port]), ports[port].bytes, ~port); };
  std::ranges::partial_sort_copy(ids, top, std::greater(), rank, rank);
  return top;
}

// The samples of the last interval include what the ports did after the end, with the packets that were still in
// flight. Only a replay of the whole trace tells where those were, so it is made only if they could show in some port's
// use.
bool end_could_show_in_use(const SavedRun& run, const std::vector<PortTotals>& none) {
  const Instant limit = run.manifest.limit();
  const int64_t last = records::interval_of(limit);
  if (records::start_of(last) == limit) {
    return false;
  }
  uint64_t in_flight = 0;
  const records::Filter tail{.from = records::start_of(std::max<int64_t>(last - run.manifest.lag - 1, 0)),
                             .fates = {Fate::kInFlight}};
  records::for_each_packet_batch(run, {.filter = tail}, [&](std::span<const records::ShownPacket> packets) {
    for (const records::ShownPacket& packet : packets) {
      in_flight += bits_of(1, packet.size);
    }
  });
  const auto last_uses = [&](const std::vector<PortTotals>& after_end) {
    std::vector<double> uses(none.size());
    Samples::for_each(run, after_end, [&](const Sample& sample) {
      if (sample.last_interval == records::start_of(last)) {
        uses[sample.port] = std::max(uses[sample.port], sample.totals.peak_use);
      }
    });
    return uses;
  };
  return in_flight > 0 &&
         !std::ranges::equal(last_uses(none),
                             last_uses(std::vector(none.size(), PortTotals{.bits_after_end = in_flight})),
                             [](double most, double least) { return most - least < kLeastUseThatShows; });
}

// Earlier records lack the waits. A queue's size does not tell them, since a link's bandwidth may change, and
// background traffic takes a part of it.
std::vector<PortTotals> replayed_figures(const SavedRun& run) {
  std::vector<PortTotals> ports(PortNumbering(run.scenario).count());
  if (run.scenario.trace == scenario::TraceLevel::kOff ||
      (run.segment_version() >= records::kVersionWithPeakWaits && !end_could_show_in_use(run, ports))) {
    return ports;
  }
  const Instant limit = run.manifest.limit();
  records::for_each_journey(run, {}, [&](const records::Journey& journey) {
    for (const records::Journey::Hop& hop : journey.hops) {
      ports[hop.port].peak_wait = std::max(ports[hop.port].peak_wait, hop.queued);
      const Instant starts = hop.joined + hop.queued;
      if (starts >= limit && records::interval_of(starts) == records::interval_of(limit) && hop.arrived != kNever) {
        ports[hop.port].bits_after_end += bits_of(1, journey.packet.size);
      }
    }
  });
  return ports;
}

Json to_json(const SavedRun& run, PortId port, const PortTotals& totals) {
  const PortNumbering numbering(run.scenario);
  return {{"port", port},
          {"from", numbering.far_name(port ^ 1)},
          {"to", numbering.far_name(port)},
          {"bandwidth", numbering.spec(port).bandwidth.bits_per_second},
          {"packets", totals.packets},
          {"bytes", totals.bytes},
          {"drops", totals.drops},
          {"peak_queue", totals.peak_queue_bytes},
          {"peak_wait", in_seconds(totals.peak_wait)},
          {"peak_use", totals.peak_use}};
}

}  // namespace

void PortTotals::add(const PortTotals& other) {
  packets += other.packets;
  bytes += other.bytes;
  drops += other.drops;
  peak_queue_bytes = std::max(peak_queue_bytes, other.peak_queue_bytes);
  peak_use = std::max(peak_use, other.peak_use);
  peak_wait = std::max(peak_wait, other.peak_wait);
}

std::vector<PortTotals> port_totals(const SavedRun& run) {
  std::vector<PortTotals> ports = replayed_figures(run);
  Samples::for_each(run, ports, [&](const Sample& sample) { ports[sample.port].add(sample.totals); });
  return ports;
}

std::string ports_csv(const SavedRun& run, const std::vector<PortTotals>& ports) {
  const PortNumbering numbering(run.scenario);
  std::string text = "port,from,to,bits_per_second,packets,bytes,drops,peak_queue_bytes,peak_use\n";
  for (PortId port = 0; port < ports.size(); ++port) {
    if (const PortTotals& totals = ports[port]; totals.packets + totals.drops > 0 || totals.peak_use > 0) {
      fmt::format_to(std::back_inserter(text), "{},{},{},{},{},{},{},{},{:.6f}\n", port,
                     records::csv_field(numbering.far_name(port ^ 1)), records::csv_field(numbering.far_name(port)),
                     numbering.spec(port).bandwidth.bits_per_second, totals.packets, totals.bytes, totals.drops,
                     totals.peak_queue_bytes, totals.peak_use);
    }
  }
  return text;
}

Json link_figures(const SavedRun& run, const std::vector<PortTotals>& ports) {
  const TimeAxis axis(run.manifest.limit(), records::kInterval);
  Json json{{"bin", in_seconds(axis.width())},
            {"series", Json::object()},
            {"has_background", !run.scenario.network.background.empty()}};
  std::map<PortId, std::vector<PortTotals>> series;
  for (const auto& [name, top] : {std::pair{"busiest", top_ports(ports, &PortTotals::peak_use)},
                                  {"deepest", top_ports(ports, &PortTotals::peak_queue_bytes)},
                                  {"lossiest", top_ports(ports, &PortTotals::drops)}}) {
    json[name] = Json::array();
    for (const PortId port : top) {
      json[name].push_back(to_json(run, port, ports[port]));
      if (json[name].size() <= kPortsInChart) {
        series.try_emplace(port, axis.size());
      }
    }
  }
  Samples::for_each(run, ports, [&](const Sample& sample) {
    if (const auto found = series.find(sample.port); found != series.end()) {
      const size_t last = axis.bin_of(sample.last_interval);
      for (size_t bin = axis.bin_of(sample.from); bin <= last; ++bin) {
        found->second[bin].add(bin == last ? sample.totals : PortTotals{.peak_use = sample.totals.peak_use});
      }
    }
  });
  for (const auto& [port, bins] : series) {
    Json& out = json["series"][std::to_string(port)];
    for (const PortTotals& bin : bins) {
      out["use"].push_back(bin.peak_use);
      out["queue"].push_back(bin.peak_queue_bytes);
    }
  }
  return json;
}

}  // namespace simclock::report
