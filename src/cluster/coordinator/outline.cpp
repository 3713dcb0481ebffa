// Whatever makes a run's state depend on an event that has not yet come must be named here, or studies go wrong.

#include "cluster/coordinator/outline.h"

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "base/serialize.h"
#include "events/picks.h"
#include "network/link_history.h"
#include "records/format/interval.h"

namespace simclock::cluster {
namespace {

using scenario::GuestEvent;
using scenario::LinkSpec;
using scenario::Scenario;
using Kind = GuestEvent::Kind;
using Step = ScenarioOutline::Step;

template <class... Parts>
uint64_t hash_of(const Parts&... parts) {
  return hash64(as_view((encode(parts) + ...)));
}

// The worst of all the states that some links have been in.
class SlowestLink {
 public:
  void add(const LinkSpec& spec) {
    latency_ = std::max(latency_, spec.latency + spec.jitter);
    reorder_delay_ = std::max(reorder_delay_, spec.reorder_delay);
    bytes_ = std::max(bytes_, static_cast<double>(spec.queue.amount) * (spec.queue.in_packets ? kMtu : 1) + 2 * kMtu);
    bits_a_second_ = std::min(bits_a_second_, spec.bandwidth.bits_per_second);
  }

  // From joining a full queue to arriving.
  [[nodiscard]] double seconds() const {
    return in_seconds(latency_ + reorder_delay_) + 8 * bytes_ / static_cast<double>(std::max(bits_a_second_, 1UL));
  }

 private:
  Duration latency_{};
  Duration reorder_delay_{};
  double bytes_ = 0;
  uint64_t bits_a_second_ = UINT64_MAX;
};

// A packet's whole way, and its fate at a guest that is off or paused, may be worked out as soon as it is sent.
class LongestJourney {
 public:
  explicit LongestJourney(const Scenario& scenario) : network_(scenario.network), links_(network_.links.size()) {
    for (const scenario::Guest& guest : scenario.guests) {
      add(guest.first_settings());
    }
    for (scenario::LinkId link = 0; link < links_.size(); ++link) {
      add(link, network_.links[link].spec);
    }
  }

  void add(const scenario::GuestSettings& settings) {
    access_.add(settings.downlink);
    access_.add(settings.uplink);
  }

  void add(scenario::LinkId link, uint32_t spec) {
    all_links_ -= links_[link].seconds();
    links_[link].add(network_.spec_towards(spec, 0));
    links_[link].add(network_.spec_towards(spec, 1));
    all_links_ += links_[link].seconds();
    slowest_ = std::max(slowest_, links_[link].seconds());
  }

  [[nodiscard]] Duration time() const {
    constexpr double kLongerThanAnyRun = 1e9;
    const double fabric = std::min(all_links_, slowest_ * static_cast<double>(network_.routers.size()));
    // The uplink counts twice, since a guest's own queue comes before it.
    const std::chrono::duration<double> seconds(std::min(3 * access_.seconds() + fabric, kLongerThanAnyRun));
    return std::chrono::ceil<Duration>(seconds);
  }

 private:
  const scenario::Network& network_;
  SlowestLink access_;
  std::vector<SlowestLink> links_;
  double all_links_ = 0;
  double slowest_ = 0;
};

// What a guest's state shows of its events to come.
struct Prospects {
  bool kill = false;       // It keeps what is needed to undo unsynced writes.
  bool start = false;      // The run does not end before that.
  bool interrupt = false;  // Under `cpu: free`, long computations are counted.

  void add(const GuestEvent& event, const scenario::Guest& guest) {
    kill |= event.kind == Kind::kKill;
    start |= event.kind == Kind::kStart;
    interrupt |= guest.cpu.model == scenario::Cpu::Model::kFree;
  }
  SIMCLOCK_FIELDS(kill, start, interrupt)
};

// What a paused guest is sent is held or lost according to how the pause will end.
std::vector<uint64_t> hash_endings_of_pauses(const std::vector<GuestEvent>& events) {
  std::vector<uint64_t> endings(events.size());
  size_t first = 0;
  int64_t pauses = 0;
  for (size_t index = 0; index < events.size(); ++index) {
    const GuestEvent& event = events[index];
    // Events of one instant take effect together.
    if (pauses > 0 || (index > 0 && endings[first] != 0 && events[index - 1].at == event.at)) {
      endings[first] = hash_of(endings[first], event);
    } else {
      first = index;
    }
    pauses += event.kind == Kind::kPause ? 1 : event.kind == Kind::kResume && event.ends_one ? -1 : 0;
  }
  return endings;
}

class Outliner {
 public:
  explicit Outliner(const Scenario& scenario) : scenario_(scenario) {}

  std::vector<Step> outline() {
    for (GuestId guest = 0; guest < scenario_.guests.size(); ++guest) {
      add_guest_events(guest);
    }
    add_picks();
    add_partitions();
    add_link_changes();
    add_all_but_events();
    std::ranges::stable_sort(happenings_, {}, &Happening::at);

    LongestJourney journey(scenario_);
    // Guests run, and get packets, up to a window late. A line counts for a pick only if it is old enough.
    const Duration slack = 2 * scenario_.window + (scenario_.picks.empty() ? 0ns : scenario::kNewsDelay);
    std::vector<Step> steps{{kStart, from_the_start_, journey.time() + slack}};
    for (const Happening& happening : happenings_) {
      if (happening.settings != nullptr) {
        journey.add(*happening.settings);
      }
      if (happening.link_change != nullptr) {
        journey.add(happening.link_change->link, happening.link_change->spec);
      }
      steps.push_back({happening.at, happening.hash, journey.time() + slack});
    }
    return steps;
  }

 private:
  struct Happening {
    Instant at;
    uint64_t hash = 0;
    const scenario::GuestSettings* settings = nullptr;
    const scenario::LinkChange* link_change = nullptr;
  };

  template <class... Parts>
  void add_from_the_start(const Parts&... parts) {
    from_the_start_ = hash_of(from_the_start_, parts...);
  }

  // A spec's number depends on which others there are.
  [[nodiscard]] uint64_t hash_spec(uint32_t spec) const {
    const scenario::Network& network = scenario_.network;
    return hash_of(network.specs[spec], network.spec_towards(spec, 0), network.spec_towards(spec, 1));
  }

  void add_guest_events(GuestId id) {
    const scenario::Guest& guest = scenario_.guests[id];
    const std::vector<uint64_t> endings = hash_endings_of_pauses(guest.events);
    const size_t first = happenings_.size();
    happenings_.resize(first + guest.events.size());
    Prospects prospects;
    bool lands_on_time = false;  // Packets then wait at its downlink, and not in the guest.
    for (size_t index = guest.events.size(); index-- > 0;) {
      const GuestEvent& event = guest.events[index];
      Happening& happening = happenings_[first + index] = {event.at, hash_of(id, event, prospects, endings[index])};
      if (event.kind == Kind::kSet) {
        const scenario::SettingsChange& change = scenario_.changes[event.value];
        happening.hash = hash_of(happening.hash, change);
        happening.settings = &change.values;
        lands_on_time |= change.sets("access.reorder");
      }
      lands_on_time |= event.pick != scenario::kNoPick;
      prospects.add(event, guest);
    }
    add_from_the_start(prospects, lands_on_time);
  }

  // Lines that match are kept under the number of their watch's next pick.
  void add_picks() {
    for (const std::vector<scenario::PickId>& picks : events::picks_by_watch(scenario_)) {
      const auto pick_or_none = [&](size_t index) { return index < picks.size() ? picks[index] : scenario::kNoPick; };
      add_from_the_start(pick_or_none(0));
      for (size_t index = 0; index < picks.size(); ++index) {
        const scenario::Pick& pick = scenario_.picks[picks[index]];
        happenings_.push_back({pick.at, hash_of(pick, picks[index], pick_or_none(index + 1))});
      }
    }
  }

  void add_partitions() {
    for (const scenario::Partition& partition : scenario_.network.partitions) {
      const uint64_t hash = hash_of(partition.from, partition.sides, partition.one_way, partition.picked);
      happenings_.push_back({partition.from, hash});
      if (partition.until != kNever) {
        happenings_.push_back({partition.until, hash});
      }
    }
  }

  // A link that ever changes has other state than a steady one. Its least latency decides the order of the guests, and
  // how long the news of a drop takes.
  void add_link_changes() {
    const scenario::Network& network = scenario_.network;
    std::map<scenario::LinkId, Duration> least_latencies;
    for (const scenario::LinkChange& change : network.changes) {
      happenings_.push_back({change.at, hash_of(change.link, hash_spec(change.spec)), nullptr, &change});
      Duration& least = least_latencies.try_emplace(change.link, network.specs[network.links[change.link].spec].latency)
                            .first->second;
      least = std::min(least, network.specs[change.spec].latency);
    }
    const network::LinkHistory history(scenario_);
    for (const auto& [link, latency] : least_latencies) {
      add_from_the_start(link, latency, history.least_delay(2 * link), history.least_delay(2 * link + 1));
    }
  }

  // By leaving out, so that a new field counts unless it is named here.
  void add_all_but_events() {
    Scenario rest = scenario_;
    for (scenario::Guest& guest : rest.guests) {
      guest.events.clear();
    }
    std::map<uint32_t, uint64_t> hashes;
    for (scenario::Link& link : rest.network.links) {
      const auto [known, is_new] = hashes.try_emplace(link.spec);
      known->second = is_new ? hash_spec(link.spec) : known->second;
      from_the_start_ = hash64(bytes_of(known->second), from_the_start_);
      link.spec = 0;
    }
    rest.network.specs.clear();
    rest.network.directions.clear();
    rest.network.changes.clear();
    rest.network.partitions.clear();
    rest.picks.clear();
    rest.changes.clear();
    rest.warnings.clear();
    add_from_the_start(rest);
  }

  const Scenario& scenario_;
  uint64_t from_the_start_ = 0;
  std::vector<Happening> happenings_;
};

}  // namespace

ScenarioOutline::ScenarioOutline(const Scenario& scenario) {
  // A VM is restored by running it again, which would save nothing.
  if (std::ranges::all_of(scenario.guests, [](const scenario::Guest& guest) {
        return guest.kind == scenario::GuestKind::kProcess && guest.cpu.repeats();
      })) {
    steps_ = Outliner(scenario).outline();
    for (Step& step : steps_) {
      step.at = std::min(step.at, kStart + scenario.duration);
    }
  }
}

Instant ScenarioOutline::common_until(const ScenarioOutline& other) const {
  Instant until = kStart;
  for (size_t next = 1;
       next <= std::min(steps_.size(), other.steps_.size()) && steps_[next - 1] == other.steps_[next - 1]; ++next) {
    const auto next_in = [next](const std::vector<Step>& steps) {
      return next < steps.size() ? steps[next].at : kNever;
    };
    // Equal scenarios share no more than comes before their last event, since they may end long before `duration`.
    if (const Instant parting = std::min(next_in(steps_), next_in(other.steps_)); parting != kNever) {
      until = std::max(until, parting - steps_[next - 1].foresight - 1ns);
    }
  }
  return records::start_of(records::interval_of(until));
}

}  // namespace simclock::cluster
