// replay-steps FOLDER [SLICE [HOSTS CORES ROUND_TRIP LOOKAHEAD]...]: judges a run with `window: 0` against its limit.
//
// Make FOLDER, run with SIMCLOCK_STEPS=FOLDER in the agents' environment, and gather all hosts' logs in it. For each
// SLICE of virtual time, 10s by default, this prints the critical path beside replays of the same work. Each further
// four arguments add a replay on other hosts, with the guests dealt evenly.

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/error.h"
#include "critical_path.h"
#include "replay.h"
#include "scenario/units.h"

namespace simclock::steps {
namespace {

using scenario::format_duration;
using scenario::parse_duration;

constexpr size_t kArgumentsOfAReplay = 4;

void print_row(std::string_view title, const std::vector<std::string>& cells) {
  fmt::print("{:<52}{:>10}\n", title, fmt::join(cells, ""));
}

void print_seconds(std::string_view title, std::vector<Duration> times) {
  times.insert(times.begin(), std::reduce(times.begin(), times.end()));
  std::vector<std::string> cells(times.size());
  std::ranges::transform(times, cells.begin(), [](Duration time) { return fmt::format("{:.2f}", in_seconds(time)); });
  print_row(title, cells);
}

void print_causes(const std::vector<TimeByCause>& columns) {
  for (size_t cause = 0; cause < kCauseNames.size(); ++cause) {
    std::vector<Duration> times(columns.size());
    std::ranges::transform(columns, times.begin(), [&](const TimeByCause& column) { return column[cause]; });
    if (std::reduce(times.begin(), times.end()) > 0ns) {
      print_seconds(fmt::format("  {}", kCauseNames[cause]), times);
    }
  }
}

void print_by_host(std::string_view title, const std::map<uint32_t, TimeByCause>& by_host) {
  std::vector<std::string> heads{"all"};
  std::vector<TimeByCause> columns;
  for (const auto& [host, times] : by_host) {
    heads.push_back(fmt::format("host{}", host));
    columns.push_back(times);
  }
  fmt::print("\n");
  print_row(title, heads);
  print_causes(columns);
}

std::map<uint32_t, TimeByCause> workers_time(const RunLog& log) {
  std::map<uint32_t, TimeByCause> by_host;
  for (const auto& [host, lookaheads, spans] : log.workers) {
    for (size_t index = 0; index + 1 < spans.size(); ++index) {
      by_host[host][static_cast<size_t>(spans[index].cause)] += spans[index + 1].began - spans[index].began;
    }
  }
  return by_host;
}

Duration quantile(std::vector<Duration>& times, double share) {
  const auto found = times.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(times.size() - 1));
  std::ranges::nth_element(times, found);
  return *found;
}

// Returns the usual round trip of the two hosts that are furthest apart, when nothing is in its way.
Duration print_messages(const RunLog& log) {
  std::map<uint32_t, std::vector<Duration>> flights;
  std::map<uint32_t, int64_t> bytes;
  Duration longest{};
  for (const auto& [way, messages] : log.messages) {
    std::vector<Duration> least;
    for (const Message& message : messages) {
      flights[way.first].push_back(message.flight);
      bytes[way.first] += message.bytes;
      least.push_back(message.least_flight);
    }
    longest = std::max(longest, least.empty() ? 0ns : quantile(least, 0.5));
  }
  for (auto& [host, times] : flights) {
    fmt::print("host{} sent {} messages, of {}. Half flew within {}, 90% within {} and 99% within {}.\n", host,
               times.size(), scenario::format_bytes(bytes[host]), format_duration(quantile(times, 0.5)),
               format_duration(quantile(times, 0.9)), format_duration(quantile(times, 0.99)));
  }
  return 2 * longest;
}

void print_replays(std::string_view title, const std::vector<Work>& work, const Machines& machines, Duration round_trip,
                   const Slices& slices) {
  print_seconds(title, replay(work, machines, {round_trip, false}, slices));
  if (std::set(machines.host_of.begin(), machines.host_of.end()).size() > 1 && round_trip > 0ns) {
    print_seconds("  if hosts tell only their clocks", replay(work, machines, {round_trip, true}, slices));
  }
}

void print_measured(const CriticalPath& path, const Slices& slices) {
  std::vector<std::string> heads{"all"};
  std::vector<Duration> measured;
  for (const TimeByCause& slice : path.by_slice) {
    heads.push_back(format_duration(slices.from - kStart + std::ssize(measured) * slices.length));
    measured.push_back(std::reduce(slice.begin(), slice.end()));
  }
  fmt::print("\n");
  print_row("Wall seconds, from the instant", heads);
  print_seconds(fmt::format("Measured, with {} messages on the path", path.messages), measured);
  print_causes(path.by_slice);
}

void judge(const RunLog& log, Duration slice, std::span<const std::string> others) {
  const Slices slices{log.from, log.until, slice};
  fmt::print("From {} until {}, on {} workers.\n", format_duration(log.from - kStart),
             format_duration(log.until - kStart), log.workers.size());
  const Duration round_trip = print_messages(log);
  const CriticalPath path = find_critical_path(log, slices);
  print_measured(path, slices);
  std::vector<Work> work = work_of(log);
  std::vector<Duration> shared(slices.count());
  for (const Work& each : work) {
    shared[slices.of(each.at)] += each.cost / std::ssize(log.workers);
  }
  print_seconds("The work, shared perfectly", shared);
  print_replays("Replayed, with no time between hosts", work, machines_of(log), 0ns, slices);
  if (round_trip > 0ns) {
    print_replays("Replayed, with a round trip of " + format_duration(round_trip), work, machines_of(log), round_trip,
                  slices);
  }
  for (; !others.empty(); others = others.subspan(kArgumentsOfAReplay)) {
    const Machines machines =
        deal_afresh(work, std::stoul(others[0]), std::stoul(others[1]), parse_duration(others[3]));
    print_replays(fmt::format("On {} x {} cores, {} apart, lookahead {}", others[0], others[1], others[2], others[3]),
                  work, machines, parse_duration(others[2]), slices);
  }
  print_by_host("The critical path, in seconds", path.by_host);
  print_by_host("All workers' seconds", workers_time(log));
  fmt::print("\n");
}

}  // namespace
}  // namespace simclock::steps

int main(int count, char** words) try {
  using namespace simclock;
  std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.size() == 1) {
    arguments.emplace_back("10s");
  }
  if (arguments.size() % steps::kArgumentsOfAReplay != 2 || scenario::parse_duration(arguments[1]) <= 0ns) {
    throw InputError("usage: replay-steps FOLDER [SLICE [HOSTS CORES ROUND_TRIP LOOKAHEAD]...]");
  }
  for (const steps::RunLog& log : steps::read_logs(arguments[0])) {
    steps::judge(log, scenario::parse_duration(arguments[1]), std::span(arguments).subspan(2));
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
