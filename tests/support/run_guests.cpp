// Runs programs as guests on a testbed, and can check that how they are run changes nothing.
// See docs/internals/kernel.md.

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cinttypes>
#include <cstdio>
#include <numeric>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "blocks/store.h"
#include "guest/bundle_time.h"
#include "guest/kernel/process_guest.h"
#include "guest/machine/machine.h"
#include "guest/sightings.h"
#include "pointer_scan.h"
#include "scratch_folder.h"
#include "testbed.h"

namespace simclock::testing {
namespace {

namespace fs = std::filesystem;

constexpr const char* kGuestPath = "/usr/local/bin:/usr/bin:/bin:/usr/sbin";
constexpr uint32_t kFirstAddress = 0x0a000001;
constexpr Duration kServerHeadStart = 100ms;

// How a run is carried out. None of it may change the result.
struct Variation {
  std::string name = "as asked";
  uint64_t cut_seed = 0;
  bool isolate = false;
  machine::HostOptions host;
  std::vector<int64_t> restores_ns;
  bool print = false;
};

struct Request {
  std::vector<std::vector<std::string>> commands;
  size_t copies = 1;
  size_t servers = 0;
  uint64_t seed = 1;
  double seconds = 86400;
  int64_t latency_us = 50;
  int64_t drift_ppb = 0;
  bool root = false;
  scenario::Cpu cpu;
  bool strace = false;
  bool check_variations = false;
  Variation variation{.print = true};
};

fs::path find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    return fs::absolute(name).lexically_normal();
  }
  for (const std::string& folder : CLI::detail::split(kGuestPath, ':')) {
    if (fs::path path = fs::path(folder) / name; fs::exists(path)) {
      return path;
    }
  }
  throw InputError("no such program: " + name);
}

// A guest has a /tmp of its own, so a program from the host's goes into the bundle.
std::string make_visible(const fs::path& program, const fs::path& bundle) {
  if (!program.string().starts_with("/tmp/")) {
    return program;
  }
  if (!fs::exists(bundle / program.filename())) {
    fs::copy_file(program, bundle / program.filename());
    guest::give_bundle_time(bundle / program.filename());
  }
  return scenario::kBundleMount / program.filename();
}

scenario::Scenario make_scenario(const Request& request, const Variation& variation, const fs::path& bundle) {
  scenario::Scenario result{.duration = Duration{static_cast<int64_t>(request.seconds * 1e9)}, .seed = request.seed};
  for (uint32_t index = 0; index < request.commands.size() * request.copies; ++index) {
    const std::vector<std::string>& command = request.commands[index / request.copies];
    const bool server = index < request.servers;
    scenario::Process process{
        .program = make_visible(find_program(command.front()), bundle),
        .arguments = command,
        .environment = {std::string("PATH=") + kGuestPath, std::string("HOME=") + scenario::kWorkingFolder},
        .start = server || request.servers == 0 ? kStart : kStart + kServerHeadStart};
    if (command.front().find('/') != std::string::npos) {
      process.arguments.front() = process.program;
    }
    process.expect.kind = server ? scenario::Expectation::Kind::kRunning : scenario::Expectation::Kind::kExitStatus;
    result.guests.push_back({.name = "guest" + std::to_string(index),
                             .address = {kFirstAddress + index},
                             .processes = {process},
                             .cpu = request.cpu,
                             .clock = {.drift_ppb = request.drift_ppb},
                             .user = request.root ? scenario::User::root() : scenario::User{},
                             .isolate = variation.isolate});
  }
  return result;
}

class Runner {
 public:
  explicit Runner(const Request& request) : request_(request) { fs::create_directory(folder_.path / "bundle"); }

  RunState run(const Variation& variation) {
    RunState state;
    for (const int64_t restore : variation.restores_ns) {
      state = run_in_new_process(variation, std::move(state), at_ns(restore));
    }
    return run_in_new_process(variation, std::move(state), kNever);
  }

 private:
  RunState run_in_new_process(const Variation& variation, RunState state, Instant until) {
    const fs::path scratch = folder_.path / std::to_string(++legs_);
    fs::create_directory(scratch);
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_leg(variation, state, until, scratch);
      folder_.write("state", encode(state));
      std::exit(0);
    }
    int status = 0;
    if (waitpid(child, &status, 0) != child || status != 0) {
      throw std::runtime_error(variation.name + ": the worker died, with wait status " + std::to_string(status));
    }
    fs::remove_all(scratch);
    return decode<RunState>(folder_.read("state"));
  }

  void run_leg(const Variation& variation, RunState& state, Instant until, const fs::path& scratch) const {
    // Each leg has another heap, so that a pointer from an arena into it does not work by luck.
    const std::vector<std::string> padding(legs_ * 7, std::string(legs_ * 24, 'x'));
    scenario::Scenario scenario = make_scenario(request_, variation, folder_.path / "bundle");
    std::vector<GuestId> traced(request_.strace ? scenario.guests.size() : 0);
    std::iota(traced.begin(), traced.end(), 0);
    guest::give_bundle_time(folder_.path / "bundle");
    const guest::World world(std::move(scenario), {folder_.path / "bundle", scratch}, traced);
    guest::set_world(world);
    const blocks::Store store(blocks::Store::create(scratch, 1));
    blocks::set_host_store(store);
    guest::sightings::prepare();
    guest::prepare_process_guests(variation.host);
    Testbed testbed(state, {std::chrono::microseconds{request_.latency_us}, variation.cut_seed, variation.print});
    testbed.run_until(until);
    if (request_.check_variations) {
      for (const std::string& pointer : find_stray_pointers(testbed.slots())) {
        throw std::runtime_error("a pointer crosses an arena's edge: " + pointer);
      }
    }
    until == kNever ? testbed.finish() : testbed.save();
  }

  const Request& request_;
  ScratchFolder folder_;
  size_t legs_ = 0;
};

std::vector<Variation> variations_of(const RunState& plain) {
  const int64_t length = to_ns(plain.last_settled);
  return {{.name = "random cuts", .cut_seed = 1, .host = {.move_processes_early = true}},
          {.name = "isolate, and short of room", .cut_seed = 2, .isolate = true, .host = {.forget_translations = true}},
          {.name = "with no nursery, and observed", .host = {.use_nursery = false, .observe_first_grants = true}},
          {.name = "restored", .restores_ns = {length / 4, length / 2, length * 7 / 8}}};
}

int run(const Request& request) {
  Runner runner(request);
  const RunState plain = runner.run(request.variation);
  for (const std::string& problem : plain.problems) {
    std::fprintf(stderr, "FAILED: %s\n", problem.c_str());
  }
  std::fprintf(stderr, "hash %016" PRIx64 ", settled at %" PRId64 " ns\n", plain.hash(), to_ns(plain.last_settled));
  bool passed = plain.problems.empty();
  if (passed && request.check_variations) {
    for (const Variation& variation : variations_of(plain)) {
      const bool same = runner.run(variation).hash() == plain.hash();
      std::fprintf(stderr, "%s: %s\n", variation.name.c_str(), same ? "the same" : "DIFFERENT");
      passed = passed && same;
    }
  }
  return passed ? 0 : 1;
}

void add_options(CLI::App& app, Request& request) {
  app.add_option("--copies", request.copies, "Guests for each command");
  app.add_option("--servers", request.servers, "The first N guests must keep running; the others start 100 ms later");
  app.add_option("--seed", request.seed);
  app.add_option("--seconds", request.seconds, "The most virtual time");
  app.add_option("--latency-us", request.latency_us, "One way, between any two guests");
  app.add_option("--drift-ppb", request.drift_ppb);
  app.add_flag("--root", request.root);
  using Model = scenario::Cpu::Model;
  const std::map<std::string, Model> models{
      {"modelled", Model::kModelled}, {"free", Model::kFree}, {"measured", Model::kMeasured}};
  app.add_option("--cpu", request.cpu.model)->transform(CLI::CheckedTransformer(models));
  app.add_option("--cores", request.cpu.cores)->check(CLI::Range(1U, scenario::Cpu::kMaxCores));
  app.add_option("--speed-thousandths", request.cpu.speed_thousandths)->check(CLI::PositiveNumber);
  // Each flag from here on gains one more view or variation of the run, and none has a gain to measure. They are off so
  // that the plain run is the reference. Turn one on to look into a variation that failed. See
  // journal/decisions/kernel/finding-differences-from-linux.md.
  app.add_flag("--strace", request.strace);
  app.add_flag("--variations", request.check_variations, "Run again in each of the ways below, and compare hashes");
  app.add_option("--cuts", request.variation.cut_seed, "End grants at random instants, from this seed");
  app.add_flag("--isolate", request.variation.isolate);
  app.add_flag("--observed", request.variation.host.observe_first_grants, "Observe the start of the first grants");
  app.add_option("--restore-at-ns", request.variation.restores_ns, "Save there, and go on in a new process");
}

std::vector<std::vector<std::string>> split_commands(std::span<char*> words) {
  std::vector<std::vector<std::string>> commands;
  for (const std::string_view word : words) {
    if (commands.empty() || word == "---") {
      commands.emplace_back();
    } else {
      commands.back().emplace_back(word);
    }
  }
  if (commands.empty() || std::ranges::any_of(commands, &std::vector<std::string>::empty)) {
    throw InputError("a command is missing; see --help");
  }
  return commands;
}

}  // namespace
}  // namespace simclock::testing

int main(int argc, char** argv) {
  using namespace simclock::testing;
  simclock::machine::ensure_fixed_layout(argv);
  keep_heap_clear_of_numbers();
  Request request;
  CLI::App app("run-guests [OPTIONS] -- COMMAND [--- COMMAND]...\nRuns guest0 (10.0.0.1), guest1 (10.0.0.2)...");
  add_options(app, request);
  char** commands = std::find(argv, argv + argc, std::string_view{"--"});
  CLI11_PARSE(app, static_cast<int>(commands - argv), argv);
  try {
    request.commands = split_commands({commands, argv + argc});
    return run(request);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "run-guests: %s\n", error.what());
    return 2;
  }
}
