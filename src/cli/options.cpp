#include "cli/options.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <numeric>

#include "base/error.h"
#include "cli/vm_kernel.h"
#include "cluster/transport/run_id.h"
#include "scenario/cluster_file.h"
#include "scenario/document/input_log.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

template <class Target>
CLI::Option* add_time_option(CLI::App& command, const std::string& name, Target& value,
                             Duration (*parse)(std::string_view), const std::string& help) {
  const auto store = [&value, parse](const std::string& text) { value = parse(text); };
  return add_parsed_option(command, name, store, help)->type_name("TIME");
}

Duration parse_period(std::string_view text) {
  const Duration period = scenario::parse_duration(text);
  if (period == 0s) {
    throw InputError("it must be more than 0");
  }
  return period;
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint32_t& value, uint32_t most,
                              const std::string& help) {
  const auto store = [&value, most](const std::string& text) { value = scenario::parse_integer(text, 1, most); };
  return add_parsed_option(command, name, store, help)->type_name("N");
}

}  // namespace

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> store, const std::string& help) {
  const auto store_or_blame = [name, store = std::move(store)](const std::string& text) {
    try {
      store(text);
    } catch (const InputError& error) {
      throw InputError(name + ": " + error.what());
    }
  };
  return command.add_option_function<std::string>(name, store_or_blame, help);
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help) {
  return add_time_option(command, name, value, scenario::parse_duration, help);
}

void add_period_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help) {
  CLI::Option* option = add_time_option(command, name, value, parse_period, help);
  if (value > 0s) {
    option->default_str(scenario::format_duration(value));
  }
}

void spell_run_ids_one_way(CLI::App& app) {
  const auto spell = [](const std::string& given) {
    std::string id = cluster::run_id_in(given);
    if (id.empty() && !given.empty()) {
      throw InputError(fmt::format("--run {} names no run; an id is the name of a folder in a host's runs/", given));
    }
    return id;
  };
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) {
    if (CLI::Option* option = command->get_option_no_throw("--run")) {
      option->transform(spell);
    }
  }
}

scenario::Scenario ScenarioOptions::load(const ClusterOptions& hosts) const {
  scenario::Overrides all = overrides;
  all.hosts = hosts.count();
  if (!shadow_template.empty()) {
    const std::string folder = std::filesystem::absolute(shadow_template);
    scenario::InputLog::note_alias(fmt::format("--template-directory {}", std::string(shadow_template)), folder);
    all.assignments.push_back("general.template_directory='" + boost::replace_all_copy(folder, "'", "''") + "'");
  }
  scenario::Scenario loaded = scenario::load_scenario(file, all);
  bundle_vm_kernel(loaded);
  const auto copies = [](const auto& guest) {
    return std::ranges::any_of(guest.mounts, &scenario::GuestMount::is_copy);
  };
  if (std::ranges::any_of(loaded.guests, copies)) {
    const auto carrier = std::filesystem::read_symlink("/proc/self/exe").parent_path() / scenario::kBundledCarrier;
    loaded.bundle.push_back({std::filesystem::canonical(carrier), scenario::kBundledCarrier});
  }
  return loaded;
}

uint32_t ClusterOptions::count() const {
  const scenario::InputLog apart({});  // Where it runs is no part of an experiment.
  return cluster_file.empty() ? hosts : scenario::load_cluster_file(cluster_file).hosts.size();
}

std::vector<uint32_t> ClusterOptions::spares() const {
  const auto cluster = cluster_file.empty() ? scenario::ClusterFile{} : scenario::load_cluster_file(cluster_file);
  std::vector<uint32_t> numbers(cluster.spares);
  std::iota(numbers.begin(), numbers.end(), cluster.hosts.size() - cluster.spares);
  return numbers;
}

uint32_t ClusterOptions::copies() const {
  return cluster_file.empty() ? local_copies : scenario::load_cluster_file(cluster_file).copies.value_or(local_copies);
}

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  scenario::Overrides& overrides = options.overrides;
  command.add_option("SCENARIO", options.file, "The scenario file, or - for standard input")
      ->required()
      ->type_name("FILE");
  const auto store_seed = [&overrides](const std::string& text) { overrides.seed = scenario::parse_seed(text); };
  add_parsed_option(command, "--seed", store_seed, "Replaces the scenario's seed")->type_name("N");
  add_time_option(command, "--duration", overrides.duration, scenario::parse_run_length,
                  "Replaces the scenario's virtual duration, such as 30s");
  add_time_option(command, "--window", overrides.window, scenario::parse_window,
                  "The most that a packet may be late, such as 100us");
  command.add_option("--set", overrides.assignments, "Replaces a scenario key, such as guests.db.count=30; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--template-directory", options.shadow_template, "For a Shadow configuration, as in Shadow")
      ->type_name("DIR");
  command.add_option("--images", overrides.images, "For a Compose file, the folder that holds its images")
      ->type_name("DIR");
}

void add_host_options(CLI::App& command, ClusterOptions& options) {
  CLI::Option* hosts = add_count_option(command, "--hosts", options.hosts, scenario::kMaxHosts,
                                        "Host agents on this machine (default 1)");
  add_count_option(command, "--racks", options.racks, scenario::kMaxHosts, "Treats those hosts as so many racks")
      ->needs(hosts);
  const auto store_copies = [&options](const std::string& text) {
    options.local_copies = scenario::parse_integer(text, scenario::kLeastCopies, scenario::kMostCopies);
  };
  add_parsed_option(command, "--copies", store_copies, "How many of those hosts keep each file (default 2)")
      ->type_name("2|3")
      ->needs(hosts);
  command.add_option("--cluster", options.cluster_file, "A cluster file that lists agents which are already running")
      ->type_name("FILE")
      ->excludes(hosts);
  add_count_option(command, "--cores", options.cores, scenario::kMaxCores,
                   "Cores that each host may use (default all)");
  const auto store_placement = [&options](const std::string& text) {
    if (text != "spread" && text != "auto") {
      throw InputError("'" + text + "' is neither spread nor auto");
    }
    options.chosen_placement = text == "auto" ? engine::Placement::kAuto : engine::Placement::kSpread;
  };
  add_parsed_option(command, "--placement", store_placement,
                    "spread: every host gets guests (default with --hosts); auto: only as many as make the run "
                    "faster (default with --cluster)")
      ->type_name("spread|auto");
}

}  // namespace simclock::cli
