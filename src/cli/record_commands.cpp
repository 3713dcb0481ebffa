// The commands that read a results folder.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>
#include <memory>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/run_display.h"
#include "cluster/results/kept_setup.h"
#include "cluster/store/setup.h"
#include "records/analysis/audit/audit.h"
#include "records/analysis/diff.h"
#include "records/analysis/exports.h"
#include "records/analysis/log_lines.h"
#include "records/analysis/summary.h"
#include "records/analysis/text.h"
#include "records/store/drawn_scenario.h"
#include "report/report.h"
#include "scenario/document/spelling.h"
#include "study/table.h"

namespace simclock::cli {
namespace {

using records::SavedRun;

DescriptorSink standard_output() {
  // Ending quietly when the reader has had enough (`| head`) is what filters do.
  std::signal(SIGPIPE, SIG_DFL);
  return DescriptorSink(FileDescriptor(dup(STDOUT_FILENO)));
}

// A guest's text may not command the terminal. A file or a pipe gets it as it is.
class TextOutput final : public ByteSink {
 public:
  void write(ByteView text) override {
    is_terminal_ ? out_.write(as_view(records::harmless(as_text(text)))) : out_.write(text);
  }

 private:
  DescriptorSink out_ = standard_output();
  bool is_terminal_ = isatty(STDOUT_FILENO) != 0;
};

struct Selection {
  std::filesystem::path folder;
  std::vector<std::string> guests;
  Duration from{};
  Duration until{};
  const CLI::Option* until_option = nullptr;

  [[nodiscard]] records::Filter filter(const SavedRun& run) const {
    if (*until_option && until <= from) {
      throw InputError("--until must be later than --from");
    }
    return {run.select_guests(guests), kStart + from, *until_option ? kStart + until : kNever};
  }
};

void add_folder(CLI::App& command, std::filesystem::path& folder, const std::string& name = "DIR") {
  command.add_option(name, folder, "A results folder")->required();
}

void add_selection(CLI::App& command, Selection& selection) {
  add_folder(command, selection.folder);
  add_duration_option(command, "--from", selection.from, "Only from this virtual time on");
  selection.until_option = add_duration_option(command, "--until", selection.until, "Only before this virtual time");
}

// Neither `events`, `shrink` nor a replay could use these. No result rests on them, so only `verify` looks.
void check_kept_inputs(const std::filesystem::path& results, records::Finding& whole) {
  const auto check = [&](const char* name, const auto& is_sound) {
    const std::filesystem::path path = records::records_folder(results) / name;
    if (std::filesystem::exists(path) && !is_sound(read_file(path))) {
      ++whole.problems;
      whole.examples.insert(path.string() + " is damaged; `simclock collect` writes it again");
    }
  };
  check(records::kDrawnScenarioFile, records::is_sound_drawn_scenario);
  check(cluster::kKeptSetupFile, cluster::setup_checksum);
}

void add_verify(CLI::App& app) {
  const auto folder = std::make_shared<std::filesystem::path>();
  CLI::App* command =
      app.add_subcommand("verify", "Audit a results folder: its records, packets' times, summary and files");
  add_folder(*command, *folder);
  command->callback([folder] {
    if (records::is_starting(*folder) && !study::Study::read(*folder)) {
      return fmt::print("The run is starting, and has no records to audit yet.\n");
    }
    SavedRun run(*folder);
    records::Audit audit = records::audit(run);
    check_kept_inputs(*folder, audit.findings[static_cast<size_t>(records::Check::kWhole)]);
    fmt::print("{}", records::harmless(audit.text()));
    if (!audit.passed()) {
      throw CommandFailed{};
    }
  });
}

std::vector<Fate> fates_named(const std::vector<std::string>& names) {
  std::vector<Fate> fates;
  for (const std::string& name : names) {
    const size_t before = fates.size();
    std::vector<std::string_view> known{"dropped"};
    for (auto fate = Fate::kDelivered; fate <= kLastFate; fate = static_cast<Fate>(static_cast<int>(fate) + 1)) {
      known.push_back(name_of(fate));
      if (name == name_of(fate) || (name == "dropped" && fate > Fate::kInFlight)) {
        fates.push_back(fate);
      }
    }
    if (fates.size() == before) {
      throw InputError("--fate: " + scenario::unknown_name("fate", name, known));
    }
  }
  return fates;
}

void add_trace(CLI::App& app) {
  struct Options : Selection {
    std::string format = "csv";
    std::vector<uint16_t> ports;
    std::vector<std::string> fates;
  };
  static const std::map<std::string, decltype(&records::write_pcap)> kWriters = {
      {"csv", records::write_packets_csv},   {"pcap", records::write_pcap},       {"hops", records::write_hops_csv},
      {"grants", records::write_grants_csv}, {"links", records::write_links_csv}, {"usage", records::write_usage_csv},
      {"disks", records::write_disks_csv}};
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("trace", "Write a run's trace to standard output");
  add_selection(*command, *options);
  command->add_option("--guest", options->guests, "Only this guest's traffic. Wildcards work, and it may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      ->add_option(
          "--format", options->format,
          "Packets as csv or pcap; their hops; grants; link and queue figures; or the usage of guests or their disks")
      ->check(CLI::IsMember(kWriters))
      ->capture_default_str();
  command->add_option("--port", options->ports, "Only packets from or to this port. It may be repeated")
      ->type_name("N")
      ->delimiter(',')
      ->check(CLI::Range(0, 65535).description(""))
      ->allow_extra_args(false);
  command
      ->add_option("--fate", options->fates,
                   "Only packets with this fate, or `dropped` for any loss. It may be repeated")
      ->type_name("FATE")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->callback([options] {
    SavedRun run(options->folder);
    records::Filter filter = options->filter(run);
    filter.ports = options->ports;
    filter.fates = fates_named(options->fates);
    if ((options->format == "links" || options->format == "grants" || options->format == "usage" ||
         options->format == "disks") &&
        !(filter.ports.empty() && filter.fates.empty())) {
      throw InputError("--port and --fate choose packets, so they do not go with --format " + options->format);
    }
    if (options->format == "pcap" && isatty(STDOUT_FILENO) != 0) {
      throw InputError("pcap is binary: send it to a file, or pipe it to `wireshark -k -i -`");
    }
    if (options->format == "links" || options->format == "hops") {
      run.load_network();
    }
    DescriptorSink out = standard_output();
    kWriters.at(options->format)(run, filter, out);
    records::require_all_that_was_shown(run.folder, run.manifest);
  });
}

void add_logs(CLI::App& app) {
  struct Options : Selection {
    // Gains each line as soon as it is saved. It is off so that the command ends at once; turn it on to watch a live
    // run. There is no gain to measure, and no journal entry.
    bool follow = false;
    // Gains the recorded system calls among the output. It is off because they drown it; turn it on to see what a guest
    // did between two lines. There is no gain to measure. See journal/decisions/engine/stuck-guests.md.
    bool strace = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("logs", "Print guests' output, merged, with virtual times");
  add_selection(*command, *options);
  command->add_option("GUEST", options->guests, "Only these guests. Wildcards work");
  command->add_flag("-f,--follow", options->follow, "Keep printing until the run ends");
  command->add_flag("--strace", options->strace, "Include the system calls that `run --strace` recorded");
  command->callback([options] {
    if (options->follow) {
      records::wait_for_records(options->folder);
    }
    const SavedRun run(options->folder, options->guests);
    TextOutput out;
    records::write_logs(run, options->filter(run), options->strace, options->follow, out);
    records::require_all_that_was_shown(run.folder, run.manifest);
    if (options->follow && records::is_abandoned(run.folder)) {
      throw std::runtime_error(
          fmt::format("the run's coordinator has gone; {} goes on with it", resume_command(run.folder)));
    }
  });
}

void add_report(CLI::App& app) {
  const auto folder = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand("report", "Write DIR/report.html, one page that works offline");
  add_folder(*command, *folder);
  command->callback([folder] {
    std::error_code absent;
    const auto held =
        std::filesystem::is_directory(*folder, absent) ? std::optional<HeldFolder>(*folder) : std::nullopt;
    const auto study = study::Study::read(*folder);
    const std::filesystem::path page =
        study ? study::write_tables(*study, study::tabulate(*study, *folder), *folder) : report::write_report(*folder);
    fmt::print("{}\n", page.string());
  });
}

void add_diff(CLI::App& app) {
  const auto folders = std::make_shared<std::array<std::filesystem::path, 2>>();
  CLI::App* command = app.add_subcommand("diff", "Find the first packet or output line at which two runs part");
  add_folder(*command, folders->front(), "A");
  add_folder(*command, folders->back(), "B");
  command->callback([folders] {
    const records::Comparison comparison = records::compare_runs(SavedRun(folders->front()), SavedRun(folders->back()));
    fmt::print("{}", records::harmless(comparison.text));
    if (!comparison.same) {
      throw CommandFailed{};
    }
  });
}

}  // namespace

void add_record_commands(CLI::App& app) {
  add_verify(app);
  add_trace(app);
  add_logs(app);
  add_report(app);
  add_diff(app);
}

}  // namespace simclock::cli
