#include "replay.h"

#include <numeric>

namespace simclock::steps {
namespace {

// From one core's cache to another's.
constexpr Duration kHopWithinAHost = 1500ns;

struct Done {
  Instant at;
  Duration wall;
};

Duration least_lookahead_between_hosts(const Machines& machines) {
  Duration least = kForever;
  for (size_t to = 0; to < machines.host_of.size(); ++to) {
    for (size_t from = 0; from < machines.host_of.size(); ++from) {
      least = machines.host_of[from] == machines.host_of[to] ? least : std::min(least, machines.lookahead[to][from]);
    }
  }
  return least;
}

// When all of `done` up to `at` was. The cursor only moves on.
Duration done_until(const std::vector<Done>& done, size_t& cursor, Instant at) {
  while (cursor < done.size() && done[cursor].at <= at) {
    ++cursor;
  }
  return cursor == 0 ? -kForever : done[cursor - 1].wall;
}

}  // namespace

std::vector<Work> work_of(const RunLog& log) {
  std::vector<Work> work;
  for (uint32_t worker = 0; worker < log.workers.size(); ++worker) {
    const std::vector<Span>& spans = log.workers[worker].spans;
    for (size_t index = 0; index + 1 < spans.size(); ++index) {
      const Span& span = spans[index];
      if (span.cause > Cause::kRecords || span.clock > log.until) {
        continue;
      }
      const Work next{span.clock, spans[index + 1].began - span.began, worker,
                      span.cause == Cause::kGuests ? span.subject : Work::kNoGuest};
      if (next.guest == Work::kNoGuest && !work.empty() && work.back().worker == worker && work.back().at == next.at) {
        work.back().cost += next.cost;
      } else {
        work.push_back(next);
      }
    }
  }
  std::ranges::stable_sort(work, {}, &Work::at);
  return work;
}

Machines machines_of(const RunLog& log) {
  Machines machines;
  for (const WorkerLog& worker : log.workers) {
    machines.host_of.push_back(worker.host);
    machines.lookahead.push_back(worker.lookahead_from);
  }
  return machines;
}

Machines deal_afresh(std::vector<Work>& work, uint32_t hosts, uint32_t cores, Duration lookahead) {
  std::vector<Duration> load;
  uint32_t next_guest = 0;
  for (auto each = work.end(); each != work.begin();) {
    --each;
    next_guest = each->guest = each->guest == Work::kNoGuest ? next_guest : each->guest;
    load.resize(std::max<size_t>(load.size(), next_guest + 1));
    load[next_guest] += each->cost;
  }
  std::vector<uint32_t> busiest_first(load.size());
  std::iota(busiest_first.begin(), busiest_first.end(), 0);
  std::ranges::stable_sort(busiest_first, std::greater{}, [&](uint32_t guest) { return load[guest]; });
  const uint32_t workers = hosts * cores;
  std::vector<Duration> dealt(workers);
  std::vector<uint32_t> worker_of(load.size());
  for (const uint32_t guest : busiest_first) {
    worker_of[guest] = std::ranges::min_element(dealt) - dealt.begin();
    dealt[worker_of[guest]] += load[guest];
  }
  for (Work& each : work) {
    each.worker = worker_of[each.guest];
  }
  Machines machines{.lookahead = std::vector(workers, std::vector(workers, lookahead))};
  for (uint32_t worker = 0; worker < workers; ++worker) {
    machines.host_of.push_back(worker % hosts);
  }
  return machines;
}

// A piece of work begins once all that is a lookahead older is done, and news of that has come.
std::vector<Duration> replay(const std::vector<Work>& work, const Machines& machines, Rule rule, const Slices& slices) {
  const size_t workers = machines.host_of.size();
  const Duration echo = rule.awaits_echoes ? 2 * least_lookahead_between_hosts(machines) : kForever;
  std::vector<std::vector<Done>> done(workers);
  std::vector cursors(workers, std::vector<size_t>(workers));
  std::vector<Done> all_done;
  size_t echo_cursor = 0;
  std::vector<Duration> taken(slices.count());
  for (Duration reached{}; const Work& each : work) {
    const uint32_t own = each.worker;
    Duration begins = std::max(done[own].empty() ? 0ns : done[own].back().wall,
                               done_until(all_done, echo_cursor, each.at - echo) + rule.round_trip);
    for (uint32_t other = 0; other < workers; ++other) {
      const bool is_near = machines.host_of[other] == machines.host_of[own];
      const Duration hop = other == own ? 0ns : std::max(kHopWithinAHost, is_near ? 0ns : rule.round_trip / 2);
      const Instant needed = each.at - machines.lookahead[own][other];
      begins = std::max(begins, done_until(done[other], cursors[own][other], needed) + hop);
    }
    done[own].push_back({each.at, begins + each.cost});
    taken[slices.of(each.at)] += std::max(begins + each.cost - reached, 0ns);
    all_done.push_back({each.at, reached = std::max(reached, begins + each.cost)});
  }
  return taken;
}

}  // namespace simclock::steps
