#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "cli/commands.h"

namespace simclock::cli {

[[gnu::weak]] void add_cluster_commands(CLI::App& app);
[[gnu::weak]] void add_record_commands(CLI::App& app);

namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

int run_command(int argc, char** argv) {
  CLI::App app("Runs real Linux programs on a simulated network, in the simulator's time.", "simclock");
  app.set_version_flag("--version", "simclock " SIMCLOCK_VERSION);
  app.require_subcommand(1);
  for (void (*const add_commands)(CLI::App&) :
       {add_cluster_commands, add_scenario_commands, add_record_commands, add_vm_commands}) {
    if (add_commands != nullptr) {
      add_commands(app);
    }
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  return 0;
}

int complain(const std::exception& error, int status) {
  fmt::print(stderr, "simclock: {}\n", error.what());
  return status;
}

}  // namespace
}  // namespace simclock::cli

int main(int argc, char** argv) {
  using namespace simclock::cli;
  try {
    return run_command(argc, argv);
  } catch (const CommandFailed&) {
    return kFailed;
  } catch (const simclock::InputError& error) {
    return complain(error, kBadInput);
  } catch (const std::exception& error) {
    return complain(error, kFailed);
  }
}
