#pragma once

namespace CLI {
class App;
}

namespace simclock::cli {

inline constexpr int kExitFailed = 1;
inline constexpr int kExitBadInput = 2;

// Thrown by a command that has already said what went wrong, to end with status 1.
struct CommandFailed {};

// Each adds subcommands whose callbacks do the work. InputError ends with status 2, any other exception with 1.
void add_scenario_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_record_commands(CLI::App& app);
void add_vm_commands(CLI::App& app);
void add_completion_command(CLI::App& app);

}  // namespace simclock::cli
