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
void add_check_command(CLI::App& app);
// run, resume and collect.
void add_run_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_hosts_command(CLI::App& app);
// agent and keygen.
void add_agent_commands(CLI::App& app);
// verify, trace, logs, report and diff.
void add_record_commands(CLI::App& app);
// files and discard.
void add_file_commands(CLI::App& app);
void add_profile_command(CLI::App& app);
// events and shrink.
void add_search_commands(CLI::App& app);
void add_calibrate_command(CLI::App& app);
void add_vm_kernel_command(CLI::App& app);
void add_completion_command(CLI::App& app);

}  // namespace simclock::cli
