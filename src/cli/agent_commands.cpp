#include <fcntl.h>
#include <fmt/format.h>
#include <semaphore.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/traits.h"
#include "cluster/detached/departure.h"
#include "cluster/detached/mender.h"
#include "cluster/detached/warden.h"
#include "scenario/rack_name.h"

namespace simclock::cli {
namespace {

struct AgentOptions {
  std::string listen;
  std::string rack;
  int listen_fd = -1;
  bool is_local = false;
  std::filesystem::path data;
  std::filesystem::path key_file;
};

FileDescriptor open_listener(const AgentOptions& options) {
  if (options.listen_fd >= 0) {
    if (fcntl(options.listen_fd, F_SETFD, FD_CLOEXEC) != 0) {
      throw InputError(fmt::format("--listen-fd: descriptor {} is not open", options.listen_fd));
    }
    return FileDescriptor(options.listen_fd);
  }
  if (options.listen.empty()) {
    throw InputError("--listen is required");
  }
  scenario::HostAddress address = scenario::parse_host_address(options.listen);
  FileDescriptor listener = cluster::listen_on(address);
  address.port = cluster::local_port(listener);
  fmt::print("Listening on {}\n", address.text());
  std::fflush(stdout);
  return listener;
}

// A second SIGTERM ends the agent at once.
void drain_on_sigterm(cluster::Agent& agent, cluster::Caretakers& caretakers) {
  static sem_t asked;
  sem_init(&asked, 0, 0);
  struct sigaction action {};
  action.sa_handler = [](int) { sem_post(&asked); };
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  sigaction(SIGTERM, &action, nullptr);
  std::thread([&] {
    while (sem_wait(&asked) != 0) {
    }
    std::_Exit(cluster::depart(agent, caretakers) ? EXIT_SUCCESS : EXIT_FAILURE);
  }).detach();
}

}  // namespace

void add_agent_commands(CLI::App& app) {
  const auto options = std::make_shared<AgentOptions>();
  CLI::App& agent = *app.add_subcommand("agent", "Be one host of a cluster");
  CLI::Option* listen = agent.add_option("--listen", options->listen, "Where to listen")->type_name("ADDR:PORT");
  agent.add_option("--listen-fd", options->listen_fd, "Use this inherited listening socket instead")->excludes(listen);
  agent.add_option("--data", options->data, "Where to keep records and checkpoints")->type_name("DIR")->required();
  agent.add_option("--key-file", options->key_file, "The cluster's shared key")->type_name("FILE")->required();
  add_parsed_option(
      agent, "--rack", [options](const std::string& text) { options->rack = scenario::parse_rack_name(text); },
      "The rack that this machine stands in")
      ->type_name("NAME");
  // Gains a quiet agent whose data may lie in a results folder. It is off because a cluster's agent needs its log and a
  // folder of its own. Only --hosts turns it on. There is no gain to measure. See
  // journal/decisions/engine/few-local-hosts.md.
  agent.add_flag("--local", options->is_local, "One of the agents that --hosts starts")->group("");
  agent.callback([options] {
    cluster::keep_to_one_kind_of_core();
    cluster::Agent host(
        options->data, cluster::Key::load(options->key_file),
        [&](const std::string& line) {
          // A local agent shares its terminal with the run's progress line.
          if (!options->is_local) {
            std::fputs((line + '\n').c_str(), stderr);
          }
        },
        options->is_local ? cluster::FolderUse::kInResults : cluster::FolderUse::kOwn, options->rack);
    const FileDescriptor listener = open_listener(*options);
    cluster::Caretakers caretakers(host);
    std::optional<cluster::Warden> warden;
    std::optional<cluster::Mender> mender;
    if (!options->is_local) {
      warden.emplace(host);
      mender.emplace(host);
    }
    drain_on_sigterm(host, caretakers);
    host.serve(listener);
  });

  const auto key_file = std::make_shared<std::filesystem::path>();
  CLI::App& keygen = *app.add_subcommand("keygen", "Make a key for a cluster");
  keygen.add_option("FILE", *key_file, "The new key file")->required();
  keygen.callback([key_file] {
    cluster::create_key_file(*key_file);
    fmt::print("Wrote {}. Copy it to every host, and keep it secret: it lets anyone run programs there.\n",
               key_file->string());
  });
}

}  // namespace simclock::cli
