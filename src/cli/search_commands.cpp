// events and shrink.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/interrupts.h"
#include "cli/options.h"
#include "records/analysis/text.h"
#include "scenario/limits.h"
#include "scenario/units.h"
#include "study/shrinker.h"

namespace simclock::cli {
namespace {

void add_events(CLI::App& app) {
  const auto results = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("events", "Print a run's events as they were drawn, as YAML");
  command.add_option("DIR", *results, "The run's results folder")->required();
  command.callback([results] { fmt::print("{}", study::drawn_events(*results)); });
}

void add_shrink(CLI::App& app) {
  const auto options = std::make_shared<study::Shrinking>();
  CLI::App& command =
      *app.add_subcommand("shrink", "Run a failed scenario again and again, to find the fewest faults that fail it");
  command.add_option("DIR", options->results, "The results folder of a run that failed")->required();
  command.add_option("-o,--out", options->out, "Where the smallest scenario goes")->required()->type_name("FILE");
  command.add_option("--check", options->check, "The check that must go on failing. Default: the first that failed")
      ->type_name("NAME");
  const auto store_cores = [options](const std::string& text) {
    options->cores = scenario::parse_integer(text, 1, scenario::kMaxCores);
  };
  add_parsed_option(command, "--cores", store_cores, "Cores for each run. They go side by side on all cores")
      ->type_name("N");
  command.callback([options] {
    options->interrupts = catch_interrupts();
    const std::string events = study::shrink(*options);
    fmt::print("{}`simclock run {}` repeats the failure.\n", events, records::shell_word(options->out));
    if (options->interrupts() > 0) {
      throw std::runtime_error("interrupted, so there may be a smaller scenario");
    }
  });
}

}  // namespace

void add_search_commands(CLI::App& app) {
  add_events(app);
  add_shrink(app);
}

}  // namespace simclock::cli
