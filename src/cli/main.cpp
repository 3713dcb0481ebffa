#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <span>

#include "base/cause.h"
#include "base/error.h"
#include "base/secrets.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/transport/channel.h"
#include "records/analysis/text.h"
#include "scenario/document/spelling.h"

namespace simclock::cli {
namespace {

constexpr const char* kFooter = R"(Examples:
  simclock check experiment.yaml
  simclock run experiment.yaml --hosts 2 --out results/first
  simclock report results/first

`simclock COMMAND --help` lists a command's flags.
Exit status: 0 completed, 1 the run, a check or the audit failed or was interrupted, 2 bad input.)";

// Each epoch has new threads. The C library would give them up to eight heaps a core, each of which stays as large as
// it ever was. The commands that read results are short, and their threads would only wait for each other's heaps.
void limit_heaps_for(std::string_view command) {
  constexpr int kMostHeaps = 4;
  if (command == "agent" || command == "run" || command == "resume") {
    mallopt(M_ARENA_MAX, kMostHeaps);
  }
}

// Otherwise the first files and connections that are opened take their numbers, and get what is printed.
void fill_closed_standard_streams() {
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (fcntl(stream, F_GETFD) < 0) {
      check_call(open("/dev/null", O_RDWR), "cannot open /dev/null");
    }
  }
}

void check_command_name(const CLI::App& app, std::string_view name) {
  std::vector<std::string_view> known;
  for (const CLI::App* command : app.get_subcommands({})) {
    known.emplace_back(command->get_name());
  }
  if (!name.starts_with('-') && std::ranges::count(known, name) == 0) {
    throw InputError(scenario::unknown_name("command", name, known));
  }
}

// CLI11 would blame the words after a misspelt flag as well.
void check_flag_names(const CLI::App& command, std::span<char*> words) {
  std::vector<std::string> flags;
  for (const CLI::Option* option : command.get_options()) {
    std::ranges::transform(option->get_lnames(), std::back_inserter(flags),
                           [](const auto& name) { return "--" + name; });
  }
  const std::vector<std::string_view> known(flags.begin(), flags.end());
  for (const std::string_view word : words) {
    const std::string_view flag = word.substr(0, word.find('='));
    if (flag.starts_with("--") && flag != "--" && std::ranges::count(known, flag) == 0) {
      throw InputError(scenario::unknown_name("flag", flag, known));
    }
  }
}

void finish_answer() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw_errno("cannot write to standard output");
  }
}

int run_command(int argc, char** argv) {
  CLI::App app("Runs real Linux programs on a simulated network, in the simulator's time.", "simclock");
  app.set_version_flag("--version", "simclock " SIMCLOCK_VERSION, "Print the version and exit");
  app.require_subcommand(1);
  app.get_formatter()->label("SUBCOMMAND", "COMMAND");
  app.group("Commands");
  add_check_command(app);
  add_run_commands(app);
  add_status_command(app);
  add_hosts_command(app);
  add_record_commands(app);
  add_file_commands(app);
  add_profile_command(app);
  add_search_commands(app);
  add_agent_commands(app);
  add_calibrate_command(app);
  add_vm_kernel_command(app);
  add_completion_command(app);
  spell_run_ids_one_way(app);
  // Set last, or every command would inherit it.
  app.footer(kFooter);
  if (argc < 2) {
    fmt::print(stderr, "{}", app.help());
    return kExitBadInput;
  }
  if (std::string_view(argv[1]) == "help") {
    check_command_name(app, argc > 2 ? argv[2] : "--help");
    fmt::print("{}", argc > 2 && *argv[2] != '-' ? app.get_subcommand(argv[2])->help("simclock") : app.help());
    finish_answer();
    return 0;
  }
  check_command_name(app, argv[1]);
  // A study keeps its flags, also those for runs that it has yet to check.
  if (std::any_of(argv, argv + argc, holds_key)) {
    throw InputError("an argument holds the cluster's key, which would reach the guests and the results");
  }
  limit_heaps_for(argv[1]);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && !app.get_subcommands().empty()) {
      check_flag_names(*app.get_subcommands().front(), {argv + 2, argv + argc});
    }
    if (app.exit(error) != 0) {
      return kExitBadInput;
    }
    finish_answer();
    return 0;
  }
  // What these print is only about their results, which are safe whether or not anyone reads it.
  const bool prints_its_answer = !app.got_subcommand("run") && !app.got_subcommand("resume") &&
                                 !app.got_subcommand("attach") && !app.got_subcommand("collect");
  if (prints_its_answer) {
    finish_answer();
  }
  return 0;
}

int complain(const std::exception& error, int status) {
  fmt::print(stderr, "simclock: {}\n", records::harmless(cause_in(error)));
  return status;
}

}  // namespace
}  // namespace simclock::cli

int main(int argc, char** argv) {
  using namespace simclock::cli;
  try {
    fill_closed_standard_streams();
    std::signal(SIGCHLD, SIG_DFL);  // A parent may have ignored it, and children's statuses would then be lost.
    simclock::cluster::shut_out_openssl_configuration();
    return run_command(argc, argv);
  } catch (const CommandFailed&) {
    return kExitFailed;
  } catch (const simclock::InputError& error) {
    return complain(error, kExitBadInput);
  } catch (const std::exception& error) {
    return complain(error, kExitFailed);
  }
}
