#include "scenario/events/fault_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/conductor.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

using FaultKind = FaultPlan::Kind;

bool is_server(const Guest& guest) {
  return !guest.is_awaited() && std::ranges::any_of(guest.processes, [](const Process& process) {
    return process.role == Process::Role::kRun && process.expect.kind == Expectation::Kind::kRunning;
  });
}

// Sound programs may fail of the others, since they count on a network, a clock or a disk that does no such thing.
std::set<FaultKind> usual_kinds() {
  return {FaultKind::kCrash, FaultKind::kKill,    FaultKind::kPause,   FaultKind::kPartition, FaultKind::kHold,
          FaultKind::kLoss,  FaultKind::kLatency, FaultKind::kSlowCpu, FaultKind::kSlowDisk,  FaultKind::kStall};
}

std::set<FaultKind> read_kinds(const Field& list) {
  std::set<FaultKind> kinds;
  for (const Field& item : list.items()) {
    if (item.text() == "usual") {
      kinds.merge(usual_kinds());
      continue;
    }
    kinds.insert(item.choice<FaultKind>({{"crash", FaultKind::kCrash},
                                         {"kill", FaultKind::kKill},
                                         {"pause", FaultKind::kPause},
                                         {"partition", FaultKind::kPartition},
                                         {"hold", FaultKind::kHold},
                                         {"loss", FaultKind::kLoss},
                                         {"latency", FaultKind::kLatency},
                                         {"slow_cpu", FaultKind::kSlowCpu},
                                         {"slow_disk", FaultKind::kSlowDisk},
                                         {"stall", FaultKind::kStall},
                                         {"reorder", FaultKind::kReorder},
                                         {"duplicate", FaultKind::kDuplicate},
                                         {"clock", FaultKind::kClock},
                                         {"disk_errors", FaultKind::kDiskErrors}}));
  }
  if (kinds.empty()) {
    list.fail("write at least one kind, or leave 'kinds' out for the usual ones");
  }
  return kinds;
}

// The guests that the run waits for, apart from those that only prepare for others.
std::vector<GuestId> workload_of(const Scenario& scenario) {
  std::set<GuestId> preparing;
  for (const Cue& cue : scenario.cues) {
    for (const SignId sign : cue.signs) {
      preparing.insert(scenario.signs[sign].guest);
    }
  }
  std::vector<GuestId> workload;
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    if (scenario.guests[guest].is_awaited() && !preparing.contains(guest)) {
      workload.push_back(guest);
    }
  }
  return workload;
}

// A client seeds itself as it starts, so the reseed must come by then if the workload is to vary.
void begin_with_workload(const Scenario& scenario, bool may_wait, FaultPlan& plan) {
  FaultPlan::Spell& spell = plan.spells.front();
  std::optional<Duration> first_start;
  for (const GuestId id : workload_of(scenario)) {
    const Guest& guest = scenario.guests[id];
    if (may_wait && std::ranges::count(guest.events, GuestEvent::Kind::kRelease, &GuestEvent::kind) > 0) {
      plan.released = plan.released.value_or(id);
      continue;
    }
    for (const Process& process : guest.processes) {
      if (process.role == Process::Role::kRun) {
        first_start = std::min(first_start.value_or(kForever), process.start - kStart);
      }
    }
  }
  if (first_start) {
    plan.released.reset();
    spell.from = std::min(*first_start, spell.until / 2);
  } else if (plan.released) {
    spell.until = scenario.duration / 2;
  }
}

void keep_within(const std::vector<FaultPlan::Spell>& stormy, const Field& faults, FaultPlan& plan) {
  const FaultPlan::Spell wanted = plan.spells.front();
  plan.spells.clear();
  for (const FaultPlan::Spell& spell : stormy) {
    const FaultPlan::Spell common{std::max(spell.from, wanted.from), std::min(spell.until, wanted.until)};
    if (common.from + 1ms <= common.until) {
      plan.spells.push_back(common);
    }
  }
  if (plan.spells.empty()) {
    faults.fail("all of this time lies in a quiet spell of the test commands");
  }
}

}  // namespace

FaultPlan read_fault_plan(const Field& faults, const Scenario& scenario, const std::vector<FaultPlan::Spell>& stormy,
                          const std::function<std::vector<GuestId>(const Field&)>& read_guests) {
  FaultPlan plan{.kinds = usual_kinds(),
                 .spells = {{0ns, stormy.empty() ? scenario.duration * 2 / 3 / 1us * 1us : stormy.back().until}}};
  if (!faults.is_map() && (faults.is_list() || (faults.text() != "auto" && faults.text() != "none"))) {
    faults.fail(
        "write auto, none, or a map such as {among: db, kinds: [crash, partition]}; a list goes under 'events'");
  }
  if (!faults.is_map() && faults.text() == "none") {
    return {};
  }
  const auto find = [&](std::string_view key) { return faults.is_map() ? faults.find(key) : std::nullopt; };
  if (faults.is_map()) {
    faults.allow_keys({"among", "kinds", "from", "until", "most_down", "aimed"});
    plan.is_aimed = faults.boolean_or("aimed", true);
    plan.most_down = faults.integer_or("most_down", INT32_MAX, 0, INT32_MAX);
    faults.read("from", plan.spells.front().from, parse_duration);
    faults.read("until", plan.spells.front().until, parse_duration);
  }
  const auto among = find("among");
  plan.among = among ? read_guests(*among) : std::vector<GuestId>{};
  if (among && !plan.among.empty() && is_conductor(scenario, plan.among.back())) {
    among->fail(
        fmt::format("{} only starts the test commands, so no fault may strike it", scenario.guests.back().name));
  }
  for (GuestId guest = 0; guest < scenario.guests.size() && !is_conductor(scenario, guest); ++guest) {
    if (!among && is_server(scenario.guests[guest])) {
      plan.among.push_back(guest);
    } else if (!std::ranges::binary_search(plan.among, guest)) {
      plan.others.push_back(guest);
    }
  }
  if (plan.among.empty()) {
    among.value_or(faults).fail(among ? "it names no guest"
                                      : "no guest has 'expect: running', so name those to strike, as in {among: db}");
  }
  if (const auto kinds = find("kinds")) {
    plan.kinds = read_kinds(*kinds);
    if (plan.kinds.contains(FaultKind::kHold) && plan.kinds.size() == 1 && !plan.is_aimed) {
      kinds->fail("a 'hold' is always aimed");
    }
  }
  if (!find("from") && stormy.empty()) {
    begin_with_workload(scenario, !find("until"), plan);
  }
  if (const auto [from, until] = plan.spells.front(); from + 1ms > std::min(until, scenario.duration)) {
    find("from").value_or(faults).fail(
        fmt::format("this leaves no time for faults, which would begin at {} and end by {}", format_duration(from),
                    format_duration(std::min(until, scenario.duration))));
  }
  plan.spells.front().until = std::min(plan.spells.front().until, scenario.duration);
  if (!stormy.empty()) {
    keep_within(stormy, faults, plan);
  }
  return plan;
}

}  // namespace simclock::scenario
