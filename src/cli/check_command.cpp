#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <set>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/run_display.h"
#include "cluster/coordinator/commands/preflight.h"
#include "engine/plan/cost_model.h"
#include "engine/planner.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

using scenario::format_duration;

// An alternative is mentioned only if it is predicted to take at most this share of the time.
constexpr double kWorthMentioning = 0.8;

void print_row(std::string_view name, const std::string& value) { fmt::print("{:<11} {}\n", name, value); }

// Two figures are all that the model is good for, but a large number is to have no exponent.
std::string rounded(double slowdown) {
  return slowdown < 10 ? fmt::format("{:.2g}", slowdown) : fmt::format("{:.0f}", slowdown);
}

void print_scenario(const scenario::Scenario& scenario) {
  size_t processes = 0;
  for (const scenario::Guest& guest : scenario.guests) {
    processes += std::ranges::count(guest.processes, scenario::Process::Role::kRun, &scenario::Process::role);
  }
  print_row("duration", fmt::format("{}, window {}, seed {}", format_duration(scenario.duration),
                                    format_duration(scenario.window), scenario.seed));
  print_row("guests", fmt::format("{}, running {}", scenario.guests.size(), counted(processes, "program")));
  print_row("routers", fmt::format("{}, with {}", scenario.network.routers.size(),
                                   counted(scenario.network.links.size(), "link")));
  print_row("events", std::to_string(scenario.occurrences.size()));
}

size_t hosts_used(const engine::Plan& plan) {
  std::set<uint32_t> hosts;
  std::ranges::transform(plan.workers, std::inserter(hosts, hosts.end()), &engine::WorkerSummary::host);
  return hosts.size();
}

void print_placement(const engine::Plan& plan, size_t hosts) {
  struct Share {
    size_t guests = 0;
    size_t workers = 0;
    size_t ports = 0;
  };
  std::vector<Share> shares(hosts);
  for (const engine::WorkerSummary& worker : plan.workers) {
    Share& share = shares[worker.host];
    share = {share.guests + worker.guests.size(), share.workers + 1, share.ports + worker.ports};
  }
  print_row("placement", fmt::format("{} on {} of {}", counted(plan.workers.size(), "worker"), hosts_used(plan),
                                     counted(hosts, "host")));
  for (size_t host = 0; host < hosts; ++host) {
    if (const Share& share = shares[host]; share.workers > 0) {
      print_row("", fmt::format("host {}: {}, {}, {}", host, counted(share.guests, "guest"),
                                counted(share.ports, "port"), counted(share.workers, "worker")));
    }
  }
}

// A checkpoint that cannot be compressed, with what it no longer needs and the next one's changes; and the records,
// which are in the results folder too.
void print_disk(const scenario::Scenario& scenario, size_t copies) {
  constexpr double kStoredForEachByteOfState = 1.25;
  // At each trace level.
  constexpr std::array kBytesOfAPacket{0.1, 7.0, 300.0};
  const double state = scenario.guests.size() * engine::cost::kAssumedGuestBytes;
  const double records = scenario.guests.size() * engine::cost::kAssumedPacketsOfAGuest *
                         kBytesOfAPacket.at(static_cast<size_t>(scenario.trace));
  print_row("disk", fmt::format("up to {} for checkpoints on all hosts, and {} for each byte in guests' files",
                                scenario::format_bytes(state * kStoredForEachByteOfState * copies),
                                kStoredForEachByteOfState * copies));
  print_row("", fmt::format("about {} of records for each virtual second, at the load below",
                            scenario::format_bytes(records * (copies + 1))));
}

void print_costs(const engine::Plan& plan, const scenario::Scenario& scenario, size_t copies) {
  const size_t guests = scenario.guests.size();
  const auto lookahead = [](Duration least) { return least >= kForever ? "unlimited" : format_duration(least); };
  print_row("lookahead", fmt::format("{} between workers, {} between hosts", lookahead(plan.lookahead_between_workers),
                                     lookahead(plan.lookahead_between_hosts)));
  print_row("memory", fmt::format("about {}, if a guest takes {}",
                                  scenario::format_bytes(guests * engine::cost::kAssumedGuestBytes),
                                  scenario::format_bytes(engine::cost::kAssumedGuestBytes)));
  print_disk(scenario, copies);
}

// No host can pass another's clock by more than the lookahead, and news of that clock takes half a round trip.
void print_round_trip(const engine::Plan& plan, const engine::PlanRequest& request, Duration window) {
  const std::string usual = format_duration(request.host_round_trip) + " between hosts";
  if (plan.lookahead_between_hosts >= kForever) {
    return print_row("round trip", usual + ", which costs nothing while one host has all the guests");
  }
  const double floor = in_seconds(request.host_round_trip) / 2 / in_seconds(plan.lookahead_between_hosts + window);
  print_row("round trip", fmt::format("{}, which alone keeps the slowdown above {} while their guests are busy", usual,
                                      rounded(floor)));
}

// None if it is not worth mentioning. A sketch is quick, and seldom promises less than the whole plan gives.
std::optional<engine::Plan> plan_to_beat(double slowdown, const engine::Planner& planner,
                                         const engine::PlanRequest& request) {
  if (planner.sketch(request).predicted_slowdown >= slowdown * kWorthMentioning) {
    return std::nullopt;
  }
  engine::Plan plan = planner.plan(request);
  return plan.predicted_slowdown < slowdown * kWorthMentioning ? std::optional(std::move(plan)) : std::nullopt;
}

void print_fewer_hosts(const engine::Planner& planner, engine::PlanRequest request, double slowdown) {
  request.placement = engine::Placement::kAuto;
  const auto plan = plan_to_beat(slowdown, planner, request);
  print_row("", plan ? fmt::format("about {} on {}, with --placement auto", rounded(plan->predicted_slowdown),
                                   counted(hosts_used(*plan), "host"))
                     : "fewer hosts would gain little");
}

// Changes the window of `scenario`, which `planner` refers to: routes do not depend on it, and are slow to work out.
void print_larger_windows(scenario::Scenario& scenario, const engine::Planner& planner,
                          const engine::PlanRequest& request, double slowdown) {
  double least = slowdown;
  for (const Duration window : {Duration{100us}, Duration{1ms}, Duration{10ms}}) {
    if (window <= scenario.window) {
      continue;
    }
    scenario.window = window;
    if (const auto plan = plan_to_beat(least, planner, request)) {
      least = plan->predicted_slowdown;
      print_row("", fmt::format("about {} with a window of {}", rounded(least), format_duration(window)));
    }
  }
  if (least == slowdown) {
    print_row("", "a larger window would gain little");
  }
}

void check(const ScenarioOptions& scenario_options, const ClusterOptions& host_options) {
  scenario::Scenario scenario = scenario_options.load(host_options);
  const engine::PlanRequest request = cluster::preflight(scenario,
                                                         {.placement = host_options.placement(),
                                                          .core_limit = host_options.cores,
                                                          .spares = host_options.spares(),
                                                          .copies = host_options.copies(),
                                                          .local_racks = host_options.racks},
                                                         host_options.cluster_file, host_options.hosts);
  const engine::Planner planner(scenario);
  const engine::Plan plan = planner.plan(request);
  for (const std::string& warning : scenario.warnings) {
    print_warning(warning);
  }
  print_scenario(scenario);
  print_placement(plan, request.hosts.size());
  print_costs(plan, scenario, std::min<size_t>(request.hosts.size(), host_options.copies()));
  print_row("wall time", fmt::format("about {} at the slowdown below, if the run lasts its whole duration",
                                     describe_wait(in_seconds(scenario.duration) * plan.predicted_slowdown)));
  if (!host_options.cluster_file.empty() && request.hosts.size() > 1) {
    print_round_trip(plan, request, scenario.window);
  }
  print_row("slowdown", fmt::format("about {}, if each guest sends {} packets a second",
                                    rounded(plan.predicted_slowdown), engine::cost::kAssumedPacketsOfAGuest));
  if (request.placement == engine::Placement::kSpread && hosts_used(plan) > 1) {
    print_fewer_hosts(planner, request, plan.predicted_slowdown);
  }
  print_larger_windows(scenario, planner, request, plan.predicted_slowdown);
  print_row("unknown", "what these programs really need: the figures above are for guests like a small Redis");
  print_row("", "an etcd member takes ten times the memory, and computing can make a run ten times slower");
  print_row("", "to find out, run a few of the guests, and scale up what usage.json says");
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto options = std::make_shared<std::pair<ScenarioOptions, ClusterOptions>>();
  CLI::App* command = app.add_subcommand("check", "Validate a scenario and print its plan, without running it");
  add_scenario_options(*command, options->first);
  add_host_options(*command, options->second);
  command->callback([options] { check(options->first, options->second); });
}

}  // namespace simclock::cli
