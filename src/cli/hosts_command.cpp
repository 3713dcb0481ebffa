#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/detached/host_change.h"
#include "scenario/rack_name.h"

namespace simclock::cli {

void add_hosts_command(CLI::App& app) {
  struct Options {
    std::filesystem::path results;
    std::string action;
    cluster::HostRequest request;
    std::filesystem::path cluster_file;
    std::string run;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("hosts", "Add a host to a running run, or drain one");
  command.add_option("DIR", options->results, "The run's results folder")->required();
  command.add_option("ACTION", options->action, "What to do")->required()->check(CLI::IsMember({"add", "drain"}));
  command.add_option("HOST", options->request.host, "The ADDR:PORT of an agent to add, or the name of a host to drain")
      ->required();
  add_parsed_option(
      command, "--rack",
      [options](const std::string& text) { options->request.rack = scenario::parse_rack_name(text); },
      "The rack of a host that is added")
      ->type_name("NAME");
  command.add_option("--cluster", options->cluster_file, "The run's hosts, if not those that DIR names")
      ->type_name("FILE");
  command.add_option("--run", options->run, "The run's id. With --cluster, DIR need not exist")->type_name("ID");
  command.callback([options] {
    const bool adds = options->action == "add";
    if (!adds && !options->request.rack.empty()) {
      throw InputError("--rack is for a host that is added");
    }
    options->request.kind = adds ? cluster::HostRequest::Kind::kAdd : cluster::HostRequest::Kind::kDrain;
    fmt::print("{} {}\n", change_hosts(options->results, options->cluster_file, options->run, options->request),
               adds ? "is a member of the run." : "is drained: the run needs nothing that it has.");
  });
}

}  // namespace simclock::cli
