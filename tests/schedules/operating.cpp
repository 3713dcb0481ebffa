#include "schedules/operating.h"

#include <fmt/format.h>

#include "cluster/detached/detaching.h"
#include "cluster/detached/host_change.h"

namespace simclock::schedules {
namespace {

Command& change(Schedule& schedule, HostRequest::Kind kind, HostId host, Machine* machine) {
  return schedule.start_command(machine, [=](const Invocation& invocation) {
    change_hosts(invocation.results, invocation.cluster_file, kRun, {kind, fmt::format("host{}:7400", host)});
    return Summary{.status = "done"};
  });
}

}  // namespace

Command& detach(Schedule& schedule) {
  Command& run = schedule.start_command(nullptr, [&](const Invocation& invocation) {
    return detach_run(invocation, [&](const Invocation& first) {
      return start_run(first, kRun, schedule.guests.scenario(), schedule.settings, 0);
    });
  });
  EXPECT_TRUE(schedule.finish(run).detached || run.summary.ended) << run.summary.reason;
  return run;
}

Command& attach(Schedule& schedule, Machine* machine) {
  return schedule.start_command(machine, [](const Invocation& invocation) { return attach_run(invocation, kRun); });
}

Command& resume_detached(Schedule& schedule, const Resumption& resumption) {
  return schedule.start_command(nullptr, [=](const Invocation& invocation) {
    return detach_run(invocation, [&](const Invocation& first) { return resume_run(first, resumption); });
  });
}

Command& resume_by_folder(Schedule& schedule, Machine& machine) {
  return schedule.start_command(&machine, [](Invocation invocation) {
    invocation.cluster_file.clear();
    return resume_run(invocation, {});
  });
}

Command& stop(Schedule& schedule, Machine* machine) {
  return schedule.start_command(machine, [](const Invocation& invocation) {
    stop_run(invocation.cluster_file, kRun, invocation.results);
    return Summary{.status = "done"};
  });
}

Command& add(Schedule& schedule, HostId host, Machine* machine) {
  return change(schedule, HostRequest::Kind::kAdd, host, machine);
}

Command& drain(Schedule& schedule, HostId host, Machine* machine) {
  return change(schedule, HostRequest::Kind::kDrain, host, machine);
}

std::string cluster_file_of(const Hosts& hosts) {
  std::string file = "key_file: key\nhosts:\n";
  for (const HostId host : hosts) {
    file += fmt::format("  - host{}:7400\n", host);
  }
  return file;
}

void await_saving(Schedule& schedule, size_t members) {
  std::optional<Instant> shown;
  EXPECT_TRUE(schedule.run_until([&] {
    const Ledger& ledger = schedule.ledger();
    shown = ledger.members().size() == members ? std::optional(shown.value_or(ledger.shown_until)) : std::nullopt;
    return ledger.outcome || (shown && ledger.announceable_until > *shown);
  })) << members
      << " members save nothing";
}

void expect_an_end_with_nobody_there(Schedule& schedule) {
  EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().outcome.has_value(); }));
}

bool retire(Schedule& schedule, HostId host) {
  const Process* agent = schedule.agents[host];
  schedule.terminate(host);
  EXPECT_TRUE(schedule.run_until([&] { return !agent->is_alive; })) << host_name(host) << " never exits";
  return schedule.is_drained[agent];
}

}  // namespace simclock::schedules
