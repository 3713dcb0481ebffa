// A run's state must be blind to the events to come, or say in its Prospect how far ahead it has looked. Whatever does
// neither must be part of the envelope here, or runs that go on from another's state go wrong.

#include "cluster/coordinator/resuming/outline.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/hash.h"
#include "base/serialize.h"
#include "events/timeline.h"
#include "network/link_history.h"
#include "network/partitions.h"
#include "records/format/interval.h"
#include "scenario/events/holds.h"
#include "scenario/longest_journey.h"
#include "scenario/vm_outlook.h"

namespace simclock::cluster {
namespace {

using scenario::CueId;
using scenario::GuestEvent;
using scenario::kNoCue;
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

Instant boundary_before(Instant at) { return records::start_of(records::interval_of(std::max(at - 1ns, kStart))); }

Instant instant_of(CueId cue, Duration after, ScenarioOutline::Cues cues) {
  return std::min((cue == kNoCue ? kStart : cue < cues.size() ? cues[cue] : kNever) + after, kNever);
}

// A spec's number depends on which others there are.
uint64_t hash_spec(const scenario::Network& network, uint32_t spec) {
  return hash_of(network.specs[spec], network.spec_towards(spec, 0), network.spec_towards(spec, 1));
}

// Only checks read it.
scenario::Process without_done(scenario::Process process) {
  process.done.clear();
  return process;
}

const GuestEvent* release_in(const scenario::Guest& guest) {
  const auto release = std::ranges::find(guest.events, Kind::kRelease, &GuestEvent::kind);
  return release == guest.events.end() ? nullptr : &*release;
}

// Nothing reads the arguments and environment of such a process until it starts. A VM has them from its boot.
bool starts_late(const scenario::Process& process, const scenario::Guest& guest) {
  return process.role == scenario::Process::Role::kRun && guest.kind == scenario::GuestKind::kProcess &&
         (process.start > kStart || release_in(guest) != nullptr);
}

// No guest's state or notes hold that number.
GuestEvent without_occurrence(GuestEvent event) {
  event.occurrence = scenario::kNoOccurrence;
  return event;
}

// Whether a scenario with the same past may lack it. `holds` follows those of the guest's events that are certain.
bool may_be_left_out(const GuestEvent& event, scenario::Holds& holds) {
  const bool ends_crashes = event.kind == Kind::kRecover && !event.ends_one;
  if (event.cued || event.pick != scenario::kNoPick) {
    // A guest gets one only if some event, however late, gives it something to undo.
    return ends_crashes || (event.cued && event.pick == scenario::kNoPick && !event.ends_one &&
                            (event.kind == Kind::kStart || event.kind == Kind::kResume));
  }
  if (event.is_outage()) {
    return !holds.apply(event);
  }
  return (event.kind == Kind::kCrash || event.kind == Kind::kRecover) && !holds.apply(event) && ends_crashes;
}

// Of a link that was as `first` before any event.
bool strikes_by_chance(const scenario::LinkSpec& link, const scenario::LinkSpec& first = {}) {
  using scenario::LinkSpec;
  const auto is_set = [&]<class Value>(Value LinkSpec::*setting) {
    return link.*setting > Value{} && link.*setting != first.*setting;
  };
  return is_set(&LinkSpec::loss) || is_set(&LinkSpec::reorder) || is_set(&LinkSpec::duplicate) ||
         is_set(&LinkSpec::jitter);
}

bool fails_by_chance(const scenario::GuestSettings& settings) {
  return settings.disk.errors > 0 || settings.dns.errors > 0 || settings.dns.loss > 0 ||
         std::ranges::any_of(settings.disks, [](const scenario::NamedDisk& disk) { return disk.settings.errors > 0; });
}

bool has_torn_disk(const scenario::Guest& guest) {
  const auto tears = [](const scenario::Disk& disk) { return disk.crash == scenario::Disk::Crash::kTorn; };
  return tears(guest.disk) || std::ranges::any_of(guest.disks, tears, &scenario::NamedDisk::settings);
}

bool draws_times_of_disk(const std::string& key) { return key.ends_with(".spread") || key.ends_with(".stalls"); }

// By leaving out, so that a new field counts unless it is named here.
uint64_t hash_setting(Scenario rest) {
  for (scenario::Guest& guest : rest.guests) {
    std::erase_if(guest.events, [](const GuestEvent& event) { return event.kind != Kind::kRelease; });
    std::erase_if(guest.processes, [](const auto& process) { return process.role == scenario::Process::Role::kExec; });
    for (scenario::Process& process : guest.processes) {
      if (starts_late(process, guest)) {
        process.arguments = process.environment = {};
      }
    }
    guest.fastest_access.reset();
    guest.later_addresses.clear();
    guest.renewals.clear();
    guest.keep.reset();
    std::ranges::transform(guest.processes, guest.processes.begin(), without_done);
    guest.gives_signs = guest.is_drawn_from = guest.reports_assertions = false;
  }
  scenario::Network& network = rest.network;
  std::map<uint32_t, uint64_t> hashes;
  uint64_t specs = 0;
  for (scenario::Link& link : network.links) {
    const auto [known, is_new] = hashes.try_emplace(link.spec);
    known->second = is_new ? hash_spec(network, link.spec) : known->second;
    specs = hash64(bytes_of(known->second), specs);
    link.spec = 0;
  }
  const auto leave_out = [](auto&... parts) { ((parts = {}), ...); };
  leave_out(network.specs, network.directions, network.changes, network.cued_links, network.partitions,
            network.background, rest.picks, rest.watches, rest.signs, rest.cues, rest.changes, rest.corruptions,
            rest.occurrences, rest.fault_seed, rest.duration);
  // No guest sees these, and the files are compared by their contents.
  leave_out(rest.warnings, rest.metrics, rest.checks, rest.is_of_study, rest.study_mark, rest.may_branch, rest.as_drawn,
            rest.bundle);
  return hash_of(specs, rest);
}

class Outliner {
 public:
  explicit Outliner(const Scenario& scenario)
      : scenario_(scenario), has_open_partition_(network::guests_of_open_partitions(scenario)) {
    for (GuestId guest = 0; guest < scenario_.guests.size(); ++guest) {
      add_guest(guest);
    }
    add_watches();
    add_partitions();
    add_link_changes();
    add_background();
  }

  [[nodiscard]] uint64_t envelope() const { return envelope_; }

  ScenarioOutline::Tracks tracks() {
    std::ranges::stable_sort(happenings_, {}, [](const Happening& each) { return std::pair(each.at, each.cued); });
    // A packet's whole way, and its fate at a guest that is off or paused, may be worked out as soon as it is sent.
    scenario::LongestJourney journey(scenario_);
    ScenarioOutline::Tracks tracks{{kNoCue, {}}};
    for (const Happening& happening : happenings_) {
      tracks[happening.cued.cue].push_back(
          {happening.cued ? happening.cued.delay : happening.at - kStart, happening.meaning, happening.numbering,
           journey.time() + slack_of(scenario_), happening.is_idle, happening.is_command});
      if (happening.settings != nullptr) {
        journey.add(happening.guest, happening.settings->values);
      }
      if (happening.link_change != nullptr) {
        journey.add(*happening.link_change);
      }
    }
    return tracks;
  }

 private:
  struct Happening {
    Instant at;
    scenario::Cued cued;
    uint64_t meaning = 0;
    uint64_t numbering = 0;
    const scenario::SettingsChange* settings = nullptr;
    GuestId guest = 0;  // Whose settings they are.
    const scenario::LinkChange* link_change = nullptr;
    bool is_idle = false;
    bool is_command = false;
  };

  template <class... Parts>
  void add_to_envelope(const Parts&... parts) {
    envelope_ = hash_of(envelope_, parts...);
  }

  [[nodiscard]] std::optional<uint64_t> fault_seed_if(bool counts) const {
    return counts ? std::optional(scenario_.fault_seed) : std::nullopt;
  }

  [[nodiscard]] uint64_t meaning_of(const scenario::Guest& guest, const GuestEvent& event) const {
    switch (event.kind) {
      case Kind::kKill:
        return has_torn_disk(guest) ? scenario_.fault_seed : 0;
      case Kind::kSet:
      case Kind::kUnset: {
        const scenario::SettingsChange& change = scenario_.changes[event.value];
        return hash_of(
            change.keys, change.values,
            fault_seed_if(fails_by_chance(change.values) || std::ranges::any_of(change.keys, draws_times_of_disk) ||
                          change.sets("access.reorder_delay") || strikes_by_chance(change.values.downlink)));
      }
      case Kind::kCorrupt:
        return hash_of(scenario_.corruptions[event.value]);
      case Kind::kRenew: {
        scenario::Renewal renewal = guest.renewals[event.value];
        std::erase_if(renewal.processes, [](const auto& each) { return each.role == scenario::Process::Role::kExec; });
        std::ranges::transform(renewal.processes, renewal.processes.begin(), without_done);
        return hash_of(renewal.processes, renewal.image, renewal.emptied_disks);
      }
      case Kind::kExec:
        return hash_of(without_done(guest.processes[event.value]));
      case Kind::kSignal:
      case Kind::kMove:
        return event.value;
      default:
        return 0;
    }
  }

  void add_guest(GuestId id) {
    const scenario::Guest& guest = scenario_.guests[id];
    for (const scenario::Process& process : guest.processes) {
      if (const GuestEvent* release = release_in(guest); starts_late(process, guest)) {
        happenings_.push_back({.at = release != nullptr ? kNever : process.start,
                               .cued = release != nullptr ? release->cued : scenario::Cued{},
                               .meaning = hash_of(id, process.arguments, process.environment),
                               .is_command = true});
      }
    }
    scenario::Holds holds;
    for (const GuestEvent& event : guest.events) {
      const uint64_t meaning = hash_of(id, event.kind, meaning_of(guest, event));
      if (event.kind != Kind::kRelease) {
        happenings_.push_back({event.at, event.cued, meaning, hash_of(without_occurrence(event)),
                               event.kind == Kind::kSet ? &scenario_.changes[event.value] : nullptr, id});
        happenings_.back().is_idle = may_be_left_out(event, holds);
      }
      // A forecast keeps such an event by its place from the end.
      if (event.cued && events::is_forecast(scenario_, event)) {
        add_to_envelope(meaning, without_occurrence(event), &guest.events.back() - &event);
      }
    }
    add_to_envelope(fault_seed_if(fails_by_chance(guest.first_settings())));
    if (guest.kind == scenario::GuestKind::kVm) {
      add_to_envelope(scenario::outlook_of_vm(scenario_, guest));
    }
    add_to_envelope(events::must_land_on_time(scenario_, guest) || has_open_partition_[id], guest.gives_signs,
                    guest.reports_assertions, guest.later_addresses,
                    guest.fastest_access.value_or(guest.access).latency);
  }

  // Lines that match are kept under the number of their watch's next pick.
  void add_watches() {
    add_to_envelope(scenario_.watches, scenario_.signs);
    for (const scenario::Cue& cue : scenario_.cues) {
      add_to_envelope(cue.signs);
    }
    for (const std::vector<scenario::PickId>& picks : events::picks_by_watch(scenario_)) {
      const auto pick_or_none = [&](size_t index) { return index < picks.size() ? picks[index] : scenario::kNoPick; };
      add_to_envelope(pick_or_none(0));
      for (size_t index = 0; index < picks.size(); ++index) {
        const scenario::Pick& pick = scenario_.picks[picks[index]];
        happenings_.push_back({pick.at, pick.cued,
                               hash_of(scenario_.watches[pick.watch], pick.named, picks[index] - pick.first_of_event),
                               hash_of(picks[index], pick_or_none(index + 1))});
      }
    }
  }

  void add_partitions() {
    for (const scenario::Partition& partition : scenario_.network.partitions) {
      Happening edge{partition.from, partition.cued,
                     hash_of(partition.from, partition.cued.delay, partition.sides, partition.one_way, partition.ports),
                     hash_of(partition.picked)};
      happenings_.push_back(edge);
      if (partition.cued ? partition.length != kForever : partition.until != kNever) {
        edge.at = partition.until;
        edge.cued.delay += partition.cued ? partition.length : 0ns;
        happenings_.push_back(edge);
      }
    }
  }

  // A link's least latency decides the order of the guests, and its least delay how long the news of a drop takes.
  void add_link_changes() {
    const scenario::Network& network = scenario_.network;
    add_to_envelope(network.cued_links);
    std::vector<Duration> bounds;
    for (const scenario::Link& link : network.links) {
      bounds.push_back(network.specs[link.spec].latency);
    }
    for (const scenario::LinkChange& change : network.changes) {
      const bool is_by_chance = std::ranges::any_of(std::array{0U, 1U}, [&](uint32_t port) {
        return strikes_by_chance(network.spec_towards(change.spec, port),
                                 network.spec_towards(network.links[change.link].spec, port));
      });
      const uint64_t meaning = hash_of(change.link, hash_spec(network, change.spec), fault_seed_if(is_by_chance));
      if (change.at == kNever) {
        add_to_envelope(meaning, change.spec);
      } else {
        happenings_.push_back({.at = change.at, .meaning = meaning, .link_change = &change});
      }
      bounds[change.link] = std::min(bounds[change.link], network.specs[change.spec].latency);
    }
    const network::LinkHistory history(scenario_);
    for (network::PortId port = network::PortNumbering(scenario_).count(); port-- > 0;) {
      bounds.push_back(history.least_delay(port));
    }
    add_to_envelope(bounds);
  }

  // An event on one link changes the background traffic that gets through to the next.
  void add_background() {
    std::set<uint64_t> inflows;
    for (const scenario::BackgroundLoad& load : scenario_.network.background) {
      const uint64_t inflow = *inflows.insert(hash_of(load.port, load.came_from, load.spacers)).first;
      happenings_.push_back({load.from, {}, hash_of(inflow, load.rate, true)});
      if (load.until != kNever) {
        happenings_.push_back({load.until, {}, hash_of(inflow, load.rate, false)});
      }
    }
    add_to_envelope(inflows);
  }

  const Scenario& scenario_;
  std::vector<bool> has_open_partition_;
  uint64_t envelope_ = 0;
  std::vector<Happening> happenings_;
};

}  // namespace

ScenarioOutline::ScenarioOutline(const Scenario& scenario)
    : end_(kStart + scenario.duration), slack_(slack_of(scenario)) {
  if (std::ranges::all_of(scenario.guests, [](const scenario::Guest& guest) { return guest.cpu.repeats(); })) {
    Outliner outliner(scenario);
    setting_ = hash_setting(scenario);
    envelope_ = outliner.envelope();
    tracks_ = outliner.tracks();
  }
}

std::map<CueId, Step> ScenarioOutline::partings(const Tracks& others, bool minds_numbering) const {
  const auto are_alike = [&](const Step& one, const Step& two) {
    return one.after == two.after && one.meaning == two.meaning && (!minds_numbering || one.numbering == two.numbering);
  };
  const auto steps_of = [&](const Tracks& tracks, CueId cue) {
    std::vector<Step> steps = tracks.contains(cue) ? tracks.at(cue) : std::vector<Step>();
    std::erase_if(steps, [&](const Step& step) { return step.is_idle && !minds_numbering; });
    return steps;
  };
  std::map<CueId, Step> found;
  for (const Tracks* tracks : {&tracks_, &others}) {
    for (const auto& [cue, all] : *tracks) {
      const std::vector<Step> steps = steps_of(*tracks, cue);
      const auto first =
          std::ranges::mismatch(steps, steps_of(tracks == &others ? tracks_ : others, cue), are_alike).in1;
      if (first != steps.end()) {
        Step& earliest = found.try_emplace(cue, *first).first->second;
        earliest = std::min(earliest, *first);
      }
    }
  }
  return found;
}

Instant ScenarioOutline::common_until(const ScenarioOutline& other) const {
  if (!can_share() || setting_ != other.setting_ || envelope_ != other.envelope_) {
    return kStart;
  }
  const Instant end = std::min(end_, other.end_);
  const auto parted = partings(other.tracks_, true);
  const auto has_cued_event = [](const auto& track) {
    return track.first != kNoCue && !std::ranges::all_of(track.second, &Step::is_command);
  };
  if (!parted.contains(kNoCue) && (!parted.empty() || std::ranges::any_of(tracks_, has_cued_event))) {
    return boundary_before(end);
  }
  // An event may slow a link so much that an earlier instant is the last safe one. Equal scenarios share no more than
  // comes before their last event, since they may end long before `duration`.
  const Duration parting = parted.contains(kNoCue) ? parted.at(kNoCue).after : kForever;
  Duration common = parted.contains(kNoCue) ? parting - parted.at(kNoCue).foresight : 0ns;
  for (const Step& step : tracks_.at(kNoCue)) {
    common = std::max(common, step.after <= parting && !step.is_command ? step.after - step.foresight : 0ns);
  }
  return boundary_before(std::min(kStart + common, end));
}

std::map<CueId, Duration> ScenarioOutline::common_after_cues(const ScenarioOutline& other) const {
  std::map<CueId, Duration> common;
  for (const auto& [cue, step] : partings(other.tracks_, true)) {
    common[cue] = step.after - step.foresight - 1ns;
  }
  common.erase(kNoCue);
  return common;
}

Instant ScenarioOutline::calm_until(Cues cues) const {
  Instant until = can_share() ? end_ : kStart;
  Tracks commands = tracks_;
  for (auto& [cue, steps] : commands) {
    std::erase_if(steps, [](const Step& step) { return !step.is_command; });
  }
  for (const auto& [cue, step] : partings(commands, true)) {
    until = std::min(until, instant_of(cue, step.after, cues) - step.foresight);
  }
  return boundary_before(until);
}

bool ScenarioOutline::has_past_of(const ScenarioOutline& other, Instant at, Cues cues) const {
  // In another envelope, the cues may have other numbers.
  return setting_ == other.setting_ && std::ranges::all_of(partings(other.tracks_, false), [&](const auto& parting) {
           return instant_of(parting.first, parting.second.after, envelope_ == other.envelope_ ? cues : Cues{}) >= at;
         });
}

bool ScenarioOutline::agrees_until(const ScenarioOutline& other, Instant foreseen_until, Cues cues) const {
  const Instant needed = foreseen_until + slack_;
  return can_share() && setting_ == other.setting_ && envelope_ == other.envelope_ &&
         (end_ == other.end_ || needed < std::min(end_, other.end_)) &&
         std::ranges::all_of(partings(other.tracks_, true), [&](const auto& parting) {
           return needed < instant_of(parting.first, parting.second.after, cues);
         });
}

std::vector<Instant> instants_of_cues(const Scenario& scenario, const events::Decisions& decisions) {
  std::vector<Instant> instants(scenario.cues.size());
  for (CueId cue = 0; cue < instants.size(); ++cue) {
    instants[cue] = decisions.instant_of_cue(cue);
  }
  return instants;
}

}  // namespace simclock::cluster
