#include "cli/vm_kernel.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/cache_folder.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cli/commands.h"
#include "guest/vm/vm_guest.h"
#include "scenario/document/input_log.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

struct BuildOptions {
  std::string source = "/usr/src/linux-source-6.12.tar.xz";
  size_t jobs = core_count();
};

fs::path cached_kernel() { return cache_folder() / ("vm-kernel-" SIMCLOCK_VM_RECIPE); }

void build_kernel(const BuildOptions& options) {
  const fs::path kernel = cached_kernel();
  if (fs::exists(kernel)) {
    fmt::print("{}\n", kernel.string());
    return;
  }
  if (!fs::exists(options.source)) {
    throw InputError(options.source + " does not exist; it comes from Debian's package linux-source-6.12");
  }
  fmt::print(stderr, "simclock: building the VM kernel, which takes about 9 minutes of CPU time\n");
  const fs::path script = fs::read_symlink("/proc/self/exe").parent_path() / "../share/simclock/vm-kernel/build";
  execl(script.c_str(), script.c_str(), options.source.c_str(), kernel.c_str(), std::to_string(options.jobs).c_str(),
        nullptr);
  throw_errno("run " + script.string());
}

}  // namespace

void bundle_vm_kernel(scenario::Scenario& scenario) {
  const auto vm = std::ranges::find(scenario.guests, scenario::GuestKind::kVm, &scenario::Guest::kind);
  if (vm == scenario.guests.end()) {
    return;
  }
  const fs::path kernel = cached_kernel();
  if (!fs::exists(kernel)) {
    throw InputError(vm->name + " is of kind: vm, and the VM kernel is not built yet. Run: simclock build-vm-kernel");
  }
  scenario::InputLog::note_alias("vm-kernel", kernel);
  scenario.bundle.push_back({fs::canonical(kernel), guest::kBundledVmKernel});
}

void add_vm_kernel_command(CLI::App& app) {
  auto options = std::make_shared<BuildOptions>();
  CLI::App* command = app.add_subcommand("build-vm-kernel", "Build and cache the Linux kernel that VM guests boot");
  command->add_option("--source", options->source, "The kernel's source archive")
      ->type_name("FILE")
      ->capture_default_str();
  command->add_option("--jobs", options->jobs, "Compilers to run at once (default one a core)")
      ->type_name("N")
      ->check(CLI::Range(1, 1024));
  command->callback([options] { build_kernel(*options); });
}

}  // namespace simclock::cli
