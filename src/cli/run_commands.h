#pragma once

// The parts of add_cluster_commands.

namespace CLI {
class App;
}

namespace simclock::cli {

// run, resume and collect.
void add_run_commands(CLI::App& app);
void add_status_command(CLI::App& app);
// agent and keygen.
void add_agent_commands(CLI::App& app);

}  // namespace simclock::cli
