#pragma once

// `run --seeds`: one run for each of many seeds, side by side, with one table of results.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "cli/options.h"

namespace simclock::cli {

void add_seeds_option(CLI::App& run_command, std::vector<uint64_t>& seeds);

struct Study {
  const CLI::App& run_command;  // Each run is given the flags that this was.
  const std::vector<uint64_t>& seeds;
  const HostOptions& hosts;
  const std::filesystem::path& scenario_file;
  const scenario::Scenario& scenario;
  std::filesystem::path out;
  std::function<int()> interrupts;  // How often the user has asked to stop.
};

// Throws CommandFailed unless every run completed.
void run_study(const Study& study);

}  // namespace simclock::cli
