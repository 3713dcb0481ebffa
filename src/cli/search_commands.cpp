// events, shrink and explain.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/interrupts.h"
#include "cli/options.h"
#include "scenario/limits.h"
#include "scenario/units.h"
#include "study/drawn_run.h"
#include "study/explainer.h"
#include "study/shrinker.h"

namespace simclock::cli {
namespace {

void add_events(CLI::App& app) {
  const auto results = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("events", "Print a run's events as they were drawn, as YAML");
  command.add_option("DIR", *results, "The run's results folder")->required();
  command.callback([results] { fmt::print("{}", study::drawn_events(*results)); });
}

void add_limits(CLI::App& command, study::Trials::Limits& limits) {
  const auto store_cores = [&limits](const std::string& text) {
    limits.cores = scenario::parse_integer(text, 1, scenario::kMaxCores);
  };
  add_parsed_option(command, "--cores", store_cores, "Cores for each run. They go side by side on all cores")
      ->type_name("N");
  const auto store_jobs = [&limits](const std::string& text) {
    limits.jobs = scenario::parse_integer(text, 1, UINT32_MAX);
  };
  add_parsed_option(command, "--jobs", store_jobs, "The most runs at once (default as many as fit)")->type_name("N");
}

void add_shrink(CLI::App& app) {
  const auto options = std::make_shared<study::Shrinking>();
  CLI::App& command =
      *app.add_subcommand("shrink", "Run a failed scenario again and again, to find the fewest faults that fail it");
  command.add_option("DIR", options->results, "The results folder of a run that failed")->required();
  command.add_option("-o,--out", options->out, "Where the smallest scenario goes")->required()->type_name("FILE");
  command.add_option("--check", options->check, "The check that must go on failing. Default: the first that failed")
      ->type_name("NAME");
  add_limits(command, options->limits);
  command.callback([options] {
    options->limits.interrupts = catch_interrupts();
    fmt::print("{}", study::shrink(*options));
    if (options->limits.interrupts() > 0) {
      throw std::runtime_error("interrupted, so there may be a smaller scenario");
    }
  });
}

void add_explain(CLI::App& app) {
  constexpr int64_t kMostRuns = 1000;
  const auto options = std::make_shared<study::Explaining>();
  CLI::App& command = *app.add_subcommand(
      "explain", "Find the instant from which a run's failure was certain, and show what happened then");
  command.add_option("DIR", options->results, "The results folder of a run that failed")->required();
  command.add_option("--check", options->check, "The check to explain. Default: the first that failed")
      ->type_name("NAME");
  const auto store_runs = [options](const std::string& text) {
    options->runs = scenario::parse_integer(text, 1, kMostRuns);
  };
  add_parsed_option(command, "--runs", store_runs, "How many must all fail at each instant that is tried (default 8)")
      ->type_name("N");
  add_period_option(command, "--within", options->within, "How closely to find the instant");
  add_limits(command, options->limits);
  command.callback([options] {
    options->limits.interrupts = catch_interrupts();
    fmt::print("{}", study::explain(*options));
  });
}

}  // namespace

void add_search_commands(CLI::App& app) {
  add_events(app);
  add_shrink(app);
  add_explain(app);
}

}  // namespace simclock::cli
