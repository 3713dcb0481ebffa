#pragma once

// Flags that several commands share. What they fill in must outlive the parsing.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/time.h"
#include "engine/planner.h"
#include "scenario/load.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace simclock::cli {

struct ClusterOptions;

struct ScenarioOptions {
  std::filesystem::path file;
  scenario::Overrides overrides;
  std::filesystem::path shadow_template;

  [[nodiscard]] scenario::Scenario load(const ClusterOptions& hosts) const;
};

// SCENARIO, --seed, --duration, --window, --set, --template-directory and --images.
void add_scenario_options(CLI::App& command, ScenarioOptions& options);

// For the --run of every command.
void spell_run_ids_one_way(CLI::App& app);

struct ClusterOptions {
  uint32_t hosts = 1;
  uint32_t racks = 0;
  uint32_t local_copies = 2;
  uint32_t cores = 0;                  // 0 if not given.
  std::filesystem::path cluster_file;  // Empty if not given.
  std::optional<engine::Placement> chosen_placement;

  [[nodiscard]] engine::Placement placement() const {
    return chosen_placement.value_or(cluster_file.empty() ? engine::Placement::kSpread : engine::Placement::kAuto);
  }
  [[nodiscard]] uint32_t count() const;
  [[nodiscard]] std::vector<uint32_t> spares() const;
  [[nodiscard]] uint32_t copies() const;
};

// --hosts, --racks, --copies, --cluster, --cores and --placement.
void add_host_options(CLI::App& command, ClusterOptions& options);

// A flag whose value `store` parses. The flag is named in any InputError.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> store, const std::string& help);

// A flag that takes a span of time, such as 5s.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help);

// The same for a span of more than zero. --help shows the present `value` as the default, unless it is zero.
void add_period_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help);

}  // namespace simclock::cli
