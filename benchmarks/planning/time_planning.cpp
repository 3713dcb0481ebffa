// time-planning SCENARIO HOSTS CORES ROUND_TRIP auto|spread [KEY=VALUE...]: plans for hosts that need not exist, and
// prints the plan and the CPU time of each step, up to the forwarding of packets.

#include <fmt/format.h>

#include <ctime>
#include <set>

#include "engine/planner.h"
#include "engine/worker/forwarding_table.h"
#include "forwarding.h"
#include "scenario/load.h"
#include "scenario/units.h"

namespace simclock::engine {
namespace {

using scenario::format_duration;

constexpr size_t kFixedArguments = 5;

template <class Step>
auto timed(std::string_view name, Step step) {
  const std::clock_t began = std::clock();
  auto result = step();
  fmt::print("{} {:.2f} s, ", name, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
  return result;
}

void print_plan(const Plan& plan) {
  std::set<uint32_t> hosts;
  std::ranges::transform(plan.workers, std::inserter(hosts, hosts.end()), &WorkerSummary::host);
  const auto guests = std::ranges::minmax(plan.workers, {}, [](const auto& worker) { return worker.guests.size(); });
  const auto ports = std::ranges::minmax(plan.workers, {}, &WorkerSummary::ports);
  fmt::print("{}\n{} workers on {} hosts, each with {} to {} guests and {} to {} ports; ",
             scenario::format_bytes(plan.details.size()), plan.workers.size(), hosts.size(), guests.min.guests.size(),
             guests.max.guests.size(), ports.min.ports, ports.max.ports);
  const auto lookahead = [](Duration least) { return least >= kForever ? "unlimited" : format_duration(least); };
  fmt::print("lookahead {} and {}; slowdown {:.3g}\n", lookahead(plan.lookahead_between_workers),
             lookahead(plan.lookahead_between_hosts), plan.predicted_slowdown);
}

void time_planning(const std::vector<std::string>& arguments) {
  PlanRequest request{.placement = arguments[4] == "auto" ? Placement::kAuto : Placement::kSpread,
                      .host_round_trip = scenario::parse_duration(arguments[3])};
  for (uint32_t host = 0; host < std::stoul(arguments[1]); ++host) {
    request.hosts.push_back({.cores = static_cast<uint32_t>(std::stoul(arguments[2])), .machine = host});
  }
  const scenario::Overrides overrides{.assignments = {arguments.begin() + kFixedArguments, arguments.end()}};
  const auto scenario = timed("load", [&] { return scenario::load_scenario(arguments[0], overrides); });
  const auto planner = timed("routes", [&] { return std::make_unique<Planner>(scenario); });
  timed("sketch", [&] { return planner->sketch(request); });
  const Plan plan = timed("plan", [&] { return planner->plan(request); });
  const auto layout = timed("decode", [&] { return HostLayout(scenario, plan); });
  timed("compile", [&] { return ForwardingTable(scenario, layout, 0); });
  print_plan(plan);
  time_forwarding(scenario, plan, layout);
}

}  // namespace
}  // namespace simclock::engine

int main(int argument_count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + argument_count);
  if (arguments.size() < simclock::engine::kFixedArguments) {
    fmt::print(stderr, "usage: time-planning SCENARIO HOSTS CORES ROUND_TRIP auto|spread [KEY=VALUE...]\n");
    return 2;
  }
  try {
    simclock::engine::time_planning(arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
