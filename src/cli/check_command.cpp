#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <set>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/run_display.h"
#include "cluster/coordinator/preflight.h"
#include "engine/plan/cost_model.h"
#include "engine/planner.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

using scenario::format_duration;

// An alternative is mentioned only if it is predicted to take at most this share of the time.
constexpr double kWorthMentioning = 0.8;

void print_row(std::string_view name, const std::string& value) { fmt::print("{:<11} {}\n", name, value); }

void print_scenario(const scenario::Scenario& scenario) {
  size_t processes = 0;
  size_t events = scenario.network.changes.size() + scenario.network.partitions.size();
  for (const scenario::Guest& guest : scenario.guests) {
    processes += guest.processes.size();
    events += guest.events.size();
  }
  print_row("duration", fmt::format("{}, window {}, seed {}", format_duration(scenario.duration),
                                    format_duration(scenario.window), scenario.seed));
  print_row("guests", fmt::format("{}, running {}", scenario.guests.size(), counted(processes, "program")));
  print_row("routers", fmt::format("{}, with {}", scenario.network.routers.size(),
                                   counted(scenario.network.links.size(), "link")));
  print_row("events", std::to_string(events));
}

size_t hosts_used(const engine::Plan& plan) {
  std::set<uint32_t> hosts;
  std::ranges::transform(plan.shards, std::inserter(hosts, hosts.end()), &engine::ShardSummary::host);
  return hosts.size();
}

void print_placement(const engine::Plan& plan, size_t hosts) {
  struct Share {
    size_t guests = 0;
    size_t workers = 0;
    size_t ports = 0;
  };
  std::vector<Share> shares(hosts);
  for (const engine::ShardSummary& shard : plan.shards) {
    Share& share = shares[shard.host];
    share = {share.guests + shard.guests.size(), share.workers + 1, share.ports + shard.ports};
  }
  print_row("placement", fmt::format("{} on {} of {}", counted(plan.shards.size(), "worker"), hosts_used(plan),
                                     counted(hosts, "host")));
  for (size_t host = 0; host < hosts; ++host) {
    if (const Share& share = shares[host]; share.workers > 0) {
      print_row("", fmt::format("host {}: {}, {}, {}", host, counted(share.guests, "guest"),
                                counted(share.ports, "port"), counted(share.workers, "worker")));
    }
  }
}

void print_costs(const engine::Plan& plan, size_t guests) {
  const auto lookahead = [](Duration least) { return least >= kForever ? "unlimited" : format_duration(least); };
  print_row("lookahead", fmt::format("{} between workers, {} between hosts", lookahead(plan.lookahead_between_workers),
                                     lookahead(plan.lookahead_between_hosts)));
  print_row("memory", fmt::format("about {}, if a guest takes {}",
                                  scenario::format_bytes(guests * engine::cost::kAssumedGuestBytes),
                                  scenario::format_bytes(engine::cost::kAssumedGuestBytes)));
  print_row("slowdown", fmt::format("about {:.2g}, if each guest sends {} packets a second", plan.predicted_slowdown,
                                    engine::cost::kAssumedPacketsOfAGuest));
}

// Changes the window of `scenario`, which `planner` refers to: routes do not depend on it, and are slow to work out.
void print_alternatives(scenario::Scenario& scenario, const engine::Planner& planner,
                        const engine::PlanRequest& request, double slowdown) {
  engine::PlanRequest fewer = request;
  fewer.placement = engine::Placement::kAuto;
  if (const engine::Plan plan = planner.sketch(fewer); plan.predicted_slowdown < slowdown * kWorthMentioning) {
    print_row("", fmt::format("about {:.2g} on {}, with --placement auto", plan.predicted_slowdown,
                              counted(hosts_used(plan), "host")));
  }
  const Duration chosen = scenario.window;
  for (const Duration window : {Duration{100us}, Duration{1ms}, Duration{10ms}}) {
    scenario.window = window;
    const double predicted = window > chosen ? planner.sketch(request).predicted_slowdown : slowdown;
    if (predicted < slowdown * kWorthMentioning) {
      print_row("", fmt::format("about {:.2g} with a window of {}", predicted, format_duration(window)));
      slowdown = predicted;
    }
  }
}

void check(const ScenarioOptions& scenario_options, const HostOptions& host_options) {
  scenario::Scenario scenario = scenario_options.load(host_options);
  const engine::PlanRequest request =
      cluster::preflight(scenario, {.placement = host_options.placement(), .core_limit = host_options.cores},
                         host_options.cluster_file, host_options.hosts);
  const engine::Planner planner(scenario);
  const engine::Plan plan = planner.plan(request);
  for (const std::string& warning : scenario.warnings) {
    print_warning(warning);
  }
  print_scenario(scenario);
  print_placement(plan, request.hosts.size());
  print_costs(plan, scenario.guests.size());
  print_alternatives(scenario, planner, request, plan.predicted_slowdown);
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto options = std::make_shared<std::pair<ScenarioOptions, HostOptions>>();
  CLI::App* command = app.add_subcommand("check", "Validate a scenario and print its plan, without running it");
  add_scenario_options(*command, options->first);
  add_host_options(*command, options->second);
  command->callback([options] { check(options->first, options->second); });
}

}  // namespace simclock::cli
