// Whatever makes a run's state depend on an event that has not yet come must be named here, or studies go wrong.

#include "cluster/coordinator/outline.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"
#include "base/serialize.h"
#include "events/disk_forecast.h"
#include "events/timeline.h"
#include "network/link_history.h"
#include "records/format/interval.h"
#include "scenario/longest_journey.h"

namespace simclock::cluster {
namespace {

using scenario::GuestEvent;
using scenario::Scenario;
using Kind = GuestEvent::Kind;
using Step = ScenarioOutline::Step;

template <class... Parts>
uint64_t hash_of(const Parts&... parts) {
  return hash64(as_view((encode(parts) + ...)));
}

// Guests run, and get packets, up to a window late. A line counts for a pick only if it is old enough.
Duration slack_of(const Scenario& scenario) {
  return 2 * scenario.window + (scenario.picks.empty() ? 0ns : scenario::kNewsDelay);
}

// What a guest's state shows of its events to come.
struct Prospects {
  bool kill = false;       // It keeps what is needed to undo unsynced writes.
  bool start = false;      // The run does not end before that.
  bool interrupt = false;  // Under `cpu: free`, long computations are counted.

  void add(const GuestEvent& event, const scenario::Guest& guest) {
    kill |= event.kind == Kind::kKill;
    start |= events::starts_programs(event);
    interrupt |= guest.cpu.model == scenario::Cpu::Model::kFree;
  }
  SIMCLOCK_FIELDS(kill, start, interrupt)
};

// What a paused guest is sent is held or lost according to how the pause will end.
std::vector<uint64_t> hash_endings_of_pauses(std::span<const GuestEvent> events) {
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
    add_background();
    add_all_but_events();
    std::ranges::stable_sort(happenings_, {}, &Happening::at);

    // A packet's whole way, and its fate at a guest that is off or paused, may be worked out as soon as it is sent.
    scenario::LongestJourney journey(scenario_);
    const Duration slack = slack_of(scenario_);
    std::vector<Step> steps{{kStart, from_the_start_, journey.time() + slack}};
    for (const Happening& happening : happenings_) {
      if (happening.settings != nullptr) {
        journey.add(happening.guest, *happening.settings);
      }
      if (happening.link_change != nullptr) {
        journey.add(*happening.link_change);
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
    GuestId guest = 0;  // Whose settings they are.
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

  [[nodiscard]] uint64_t hash_event(const scenario::Guest& guest, const GuestEvent& event) const {
    if (event.kind == Kind::kKill && guest.disk.crash == scenario::Disk::Crash::kTorn) {
      return hash_of(event, scenario_.fault_seed);
    }
    return event.changes_settings()       ? hash_of(event, scenario_.changes[event.value])
           : event.kind == Kind::kCorrupt ? hash_of(event, scenario_.corruptions[event.value])
                                          : hash_of(event);
  }

  // A cue may fall at any time, so its events count from the start. From one that changes settings, the guest's disk
  // and link look ahead at all its others.
  void add_cued_events(GuestId id) {
    const std::span<const GuestEvent> cued = events::cued_events(scenario_.guests[id]);
    const bool looks_ahead = std::ranges::any_of(cued, &GuestEvent::changes_settings);
    for (const GuestEvent& event : looks_ahead ? scenario_.guests[id].events : cued) {
      add_from_the_start(id, hash_event(scenario_.guests[id], event));
      if (event.kind == Kind::kSet) {
        happenings_.push_back({kStart, 0, &scenario_.changes[event.value].values, nullptr, id});
      }
    }
  }

  void add_guest_events(GuestId id) {
    const scenario::Guest& guest = scenario_.guests[id];
    add_cued_events(id);
    const auto fixed = std::span(guest.events).first(guest.events.size() - events::cued_events(guest).size());
    const std::vector<uint64_t> endings = hash_endings_of_pauses(fixed);
    const size_t first = happenings_.size();
    happenings_.resize(first + fixed.size());
    Prospects prospects;
    bool lands_on_time = false;  // Packets then wait at its downlink, and not in the guest.
    // From the first change of its speed, a disk looks ahead to the last. It keeps its place among all the events.
    std::optional<uint64_t> seen_by_disk;
    for (size_t index = fixed.size(); index-- > 0;) {
      const GuestEvent& event = guest.events[index];
      Happening& happening = happenings_[first + index] = {
          event.at, hash_of(id, hash_event(scenario_.guests[id], event), prospects, endings[index])};
      if (event.kind == Kind::kSet) {
        const scenario::SettingsChange& change = scenario_.changes[event.value];
        happening.settings = &change.values;
        happening.guest = id;
        lands_on_time |= change.sets("access.reorder");
      }
      if (event.changes_settings() && events::DiskForecast::is_changed_by(scenario_.changes[event.value])) {
        seen_by_disk = happening.hash = hash_of(happening.hash, seen_by_disk.value_or(0));
      } else if (seen_by_disk) {
        seen_by_disk = hash_of(*seen_by_disk, event);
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
        happenings_.push_back({pick.cued ? kStart : pick.at, hash_of(pick, picks[index], pick_or_none(index + 1))});
      }
    }
  }

  void add_partitions() {
    for (const scenario::Partition& partition : scenario_.network.partitions) {
      const uint64_t hash = hash_of(partition.from, partition.sides, partition.one_way, partition.picked,
                                    partition.cued, partition.length);
      happenings_.push_back({partition.cued ? kStart : partition.from, hash});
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
      // Links that have cues name their specs by number.
      const bool is_cued = change.at == kNever;
      happenings_.push_back({is_cued ? kStart : change.at,
                             hash_of(change.link, hash_spec(change.spec), is_cued ? change.spec : 0), nullptr,
                             &change});
      Duration& least = least_latencies.try_emplace(change.link, network.specs[network.links[change.link].spec].latency)
                            .first->second;
      least = std::min(least, network.specs[change.spec].latency);
    }
    const network::LinkHistory history(scenario_);
    for (const auto& [link, latency] : least_latencies) {
      add_from_the_start(link, latency, history.least_delay(2 * link), history.least_delay(2 * link + 1));
    }
  }

  // An event on one link changes the background traffic that gets through to the next.
  void add_background() {
    std::set<uint32_t> ports;
    for (const scenario::BackgroundLoad& load : scenario_.network.background) {
      ports.insert(load.port);
      happenings_.push_back({load.from, hash_of(load.port, load.rate, true)});
      if (load.until != kNever) {
        happenings_.push_back({load.until, hash_of(load.port, load.rate, false)});
      }
    }
    add_from_the_start(ports);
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
    rest.network.background.clear();
    rest.picks.clear();
    rest.changes.clear();
    rest.corruptions.clear();
    rest.fault_seed = 0;
    rest.warnings.clear();
    add_from_the_start(rest);
  }

  const Scenario& scenario_;
  uint64_t from_the_start_ = 0;
  std::vector<Happening> happenings_;
};

}  // namespace

ScenarioOutline::ScenarioOutline(const Scenario& scenario) : slack_(slack_of(scenario)) {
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

bool ScenarioOutline::agrees_until(const ScenarioOutline& other, Instant foreseen_until) const {
  const auto [own, others] = std::ranges::mismatch(steps_, other.steps_);
  const Instant parting =
      std::min(own == steps_.end() ? kNever : own->at, others == other.steps_.end() ? kNever : others->at);
  return foreseen_until + slack_ < parting;
}

}  // namespace simclock::cluster
