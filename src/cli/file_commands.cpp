// The commands for what a run has left on its hosts.

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string.hpp>
#include <iostream>

#include "base/deferred_signals.h"
#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/folder_lock.h"
#include "base/folders.h"
#include "cli/commands.h"
#include "cli/results_links.h"
#include "cli/staging.h"
#include "cluster/coordinator/commands/leftovers.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/audit/audit.h"
#include "records/analysis/saved_run.h"
#include "records/analysis/text.h"
#include "records/store/file_choice.h"
#include "scenario/units.h"
#include "study/own_runs.h"
#include "study/study.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;
using records::Chosen;
using records::LeftFile;

struct FilesOptions {
  fs::path results;
  std::string guest;
  std::string path;
  fs::path out;
  fs::path cluster_file;
  bool all = false;
};

std::string count_of_files(uint64_t files, uint64_t bytes) {
  return fmt::format("{} file{} ({})", files, files == 1 ? "" : "s", scenario::format_bytes(bytes));
}

// The files that a command line is about.
class NamedFiles {
 public:
  explicit NamedFiles(const FilesOptions& options)
      : options_(options),
        run_(open_ended_run(options.results)),
        guests_(run_.select_guests(options.guest.empty() ? std::vector<std::string>{} : std::vector{options.guest})),
        choice_(run_.folder, run_.manifest, records::keeps_of(run_.scenario)) {}

  void list() const {
    bool has_found = false;
    choice_.replay([&](const LeftFile& file, Chosen chosen) {
      has_found |= includes(file, chosen);
      if (includes(file, chosen) && !S_ISDIR(file.mode)) {
        std::string path = (place_of(file.guest) / file.path).string();
        boost::replace_all(path, "\n", "\\n");
        fmt::print("{:>14} {}\n", file.id.size, isatty(STDOUT_FILENO) != 0 ? records::harmless(path) : path);
      }
    });
    require_found(has_found);
  }

  void fetch() const {
    std::set<GuestId> guests;
    uint64_t files = 0;
    uint64_t bytes = 0;
    choice_.replay([&](const LeftFile& file, Chosen chosen) {
      if (includes(file, chosen)) {
        guests.insert(file.guest);
        files += S_ISDIR(file.mode) ? 0 : 1;
        bytes += file.id.size;
      }
    });
    require_found(!guests.empty());
    const std::vector<std::string> missing = unpack(guests);
    for (const std::string& complaint : missing) {
      fmt::print(stderr, "simclock: {}\n", records::harmless(complaint));
    }
    if (!missing.empty()) {
      throw CommandFailed{};
    }
    fmt::print("Fetched {} into {}\n", count_of_files(files, bytes), options_.out.string());
  }

 private:
  static records::SavedRun open_ended_run(const fs::path& results) {
    if (study::Study::read(results)) {
      throw InputError(fmt::format("{} holds a study; name the folder of one of its runs", results.string()));
    }
    records::SavedRun run(results);
    if (!run.manifest.complete) {
      throw InputError(
          fmt::format("guests' files are saved when a run ends, and {} does not reach the end", results.string()));
    }
    return run;
  }

  [[nodiscard]] bool includes(const LeftFile& file, Chosen chosen) const {
    if (!guests_.empty() && !guests_[file.guest]) {
      return false;
    }
    return options_.path.empty() ? options_.all || chosen != Chosen::kCopied
                                 : records::names_path(options_.path, file.path);
  }

  void require_found(bool has_found) const {
    if (!has_found && !options_.path.empty()) {
      throw InputError(fmt::format("{} has left no {}; `simclock files {} {} --all` lists what there is",
                                   options_.guest, options_.path, options_.results.string(), options_.guest));
    }
  }

  // Several guests' files are kept apart.
  [[nodiscard]] fs::path place_of(GuestId guest) const {
    return run_.name_of(guest) == options_.guest ? "" : run_.name_of(guest);
  }

  // Aside at first, so that no part of a file ever has its name. Returns a line for each that is not in place.
  [[nodiscard]] std::vector<std::string> unpack(const std::set<GuestId>& guests) const {
    const cluster::Summary summary = cluster::ResultsFolder(run_.folder).summary().value_or(cluster::Summary{});
    const records::FileSupply supply = cluster::fetch_from_hosts_of(options_.results, summary, options_.cluster_file);
    const DeferredSignals until_tidy;
    const Staging staging(options_.out);
    std::vector<records::FileUnpacker::Missing> unfetched;
    try {
      unfetched = unpack_in(staging, guests, supply, false);
    } catch (const std::system_error& error) {
      is_lack_of_room(error) ? staging.empty_out() : throw;
      unfetched = unpack_in(staging, guests, supply, true);
    }
    std::vector<std::string> missing;
    missing.reserve(unfetched.size());
    for (const auto& [guest, path, why] : unfetched) {
      missing.push_back(fmt::format("{}'s {} could not be fetched: {}", run_.name_of(guest), path, why));
    }
    records::sync_trees({staging.files()});
    for (const auto& [path, why] : records::deliver_tree(staging.files(), staging.destination())) {
      missing.push_back(fmt::format("{} could not be put in place: {}", (options_.out / path).string(), why));
    }
    sync_way_to(fs::absolute(options_.out));
    return missing;
  }

  // If room `is_short`, it spares a second copy of what an earlier fetch has brought, and leaves out what does not fit.
  [[nodiscard]] std::vector<records::FileUnpacker::Missing> unpack_in(const Staging& staging,
                                                                      const std::set<GuestId>& guests,
                                                                      records::FileSupply supply, bool is_short) const {
    const auto root_of = [&](GuestId guest) { return staging.files() / place_of(guest); };
    std::ranges::for_each(guests, [&](GuestId guest) { fs::create_directories(root_of(guest)); });
    using enum records::FileUnpacker::Misfit;
    records::FileUnpacker unpacker(root_of, std::move(supply), is_short ? kIsLeftOut : kThrows);
    const auto add = [&](const LeftFile& file) {
      is_short&& records::is_in_place(staging.destination() / place_of(file.guest), file) ? void() : unpacker.add(file);
    };
    const auto add_contents = [&](const LeftFile& file, uint64_t offset, ByteView bytes) {
      includes(file, Chosen::kCopied) ? unpacker.add_contents(file, offset, bytes) : void();
    };
    choice_.replay_some(std::bind_front(&NamedFiles::includes, this), add, add_contents);
    return unpacker.finish();
  }

  const FilesOptions& options_;
  records::SavedRun run_;
  std::vector<bool> guests_;
  records::FileChoice choice_;
};

void add_files(CLI::App& app) {
  const auto options = std::make_shared<FilesOptions>();
  CLI::App& command = *app.add_subcommand("files", "List or fetch the guests' files that stayed on the hosts");
  command.add_option("DIR", options->results, "The run's results folder")->required();
  command.add_option("GUEST", options->guest, "A guest or a group. Wildcards work");
  command.add_option("PATH", options->path, "Only this file or folder, even if DIR has it too. Wildcards work");
  command.add_option("--out", options->out, "Fetch them into this folder, rather than list them")->type_name("FOLDER");
  command.add_flag("--all", options->all, "Include the files that were copied into DIR");
  command.add_option("--cluster", options->cluster_file, "The run's hosts, if not those that DIR names")
      ->type_name("FILE");
  command.callback([options] { options->out.empty() ? NamedFiles(*options).list() : NamedFiles(*options).fetch(); });
}

struct DiscardOptions {
  fs::path results;
  fs::path cluster_file;
  std::string run;
  // It gains a way for scripts. It is off because what is removed is gone for good. There is no gain to measure. See
  // journal/decisions/records/files-stay-on-hosts.md.
  bool yes = false;
};

study::OwnRuns runs_to_discard(const DiscardOptions& options) {
  if (const auto study = study::Study::read(options.results)) {
    study::OwnRuns found = study::find_own_runs(*study, options.results);
    if (options.run.empty()) {
      return found;
    }
    std::erase_if(found.runs, [&](const auto& each) { return each.second.run != options.run; });
    if (found.runs.empty()) {
      throw InputError(fmt::format("the study in {} has no run {}", options.results.string(), options.run));
    }
    return {.runs = std::move(found.runs)};
  }
  const auto summary = cluster::ResultsFolder(options.results).summary();
  if (!summary && (options.run.empty() || options.cluster_file.empty())) {
    throw InputError(fmt::format("{} holds no run: it has no summary.json. With --cluster and --run, none is needed",
                                 options.results.string()));
  }
  if (summary && !options.run.empty() && summary->run != options.run) {
    throw InputError(fmt::format("{} holds another run, {}", options.results.string(), summary->run));
  }
  return {.runs = {{options.results, summary.value_or(cluster::Summary{.run = options.run})}}};
}

// The hosts' copies are spares only if the folder is whole, and nothing short of an audit shows that.
std::optional<std::string> find_flaw(records::SavedRun& run) {
  for (const records::Audit audit = records::audit(run); const records::Finding& finding : audit.findings) {
    if (finding.problems > 0) {
      return *finding.examples.begin() +
             (finding.problems > 1 ? fmt::format(", and {} more", finding.problems - 1) : "");
    }
  }
  return std::nullopt;
}

std::string describe_loss(const fs::path& results, const cluster::Summary& summary) {
  if (summary.holds_state) {
    return "its saved state";
  }
  if (!summary.ended) {
    return "whatever it has saved but not gathered, with its guests' files if it has ended, and all that `resume` "
           "needs";
  }
  uint64_t files = 0;
  uint64_t bytes = 0;
  std::string rest = "the copies from which `collect` mends its folder";
  try {
    records::SavedRun run(results);
    records::FileChoice(run.folder, run.manifest, records::keeps_of(run.scenario))
        .replay([&](const LeftFile& file, Chosen chosen) {
          if (chosen != Chosen::kCopied && S_ISREG(file.mode)) {
            ++files;
            bytes += file.id.size;
          }
        });
    if (const auto flaw = find_flaw(run)) {
      rest = fmt::format("the only sound copy of what its folder lacks ({}), which `collect` would mend", *flaw);
    } else if (files == 0 && summary.status != "completed") {
      rest += " or completes it";
    }
  } catch (const std::runtime_error& error) {
    return fmt::format("its only sound records, since {}", error.what());
  }
  return files == 0
             ? rest
             : fmt::format("{} of its guests, which only the hosts have; and {}", count_of_files(files, bytes), rest);
}

bool is_confirmed() {
  std::fflush(stdout);
  fmt::print(stderr, "Discard it for good? [y/N] ");
  std::string answer;
  if (!std::getline(std::cin, answer)) {
    fmt::print(stderr, "\n");
  }
  boost::to_lower(answer = boost::trim_copy(answer));
  return answer == "y" || answer == "yes";
}

void discard(const DiscardOptions& options) {
  const auto [runs, of_others, in_doubt] = runs_to_discard(options);
  for (const fs::path& results : of_others) {
    fmt::print("{} is not one of the study's runs, and is left alone.\n", records::harmless(results.string()));
  }
  for (const auto& [results, why] : in_doubt) {
    fmt::print(stderr, "simclock: {}\n",
               records::harmless(fmt::format("{} may not be the study's, since {}; discard it by its own folder",
                                             results.string(), why)));
  }
  for (const auto& [results, summary] : runs) {
    refuse_links(results);
    if (fs::exists(results) && is_locked(results)) {
      throw InputError(fmt::format("another command is at work in {}", results.string()));
    }
    fmt::print("Run {} in {} would lose {}.\n", summary.run, results.string(),
               records::harmless(describe_loss(results, summary)));
    for (const std::string& run : cluster::earlier_ids_of(summary)) {
      fmt::print("Run {}, which it went on from, goes with it unless that has more, or has another folder.\n",
                 records::harmless(run));
    }
  }
  if (!options.yes && !is_confirmed()) {
    throw std::runtime_error("nothing was discarded; --yes answers the question in advance");
  }
  const auto tell = [](const std::string& news) { fmt::print("{}\n", records::harmless(news)); };
  bool is_all_gone = in_doubt.empty();
  for (const auto& [results, summary] : runs) {
    try {
      if (const std::string silent = cluster::discard_run(results, summary, options.cluster_file, tell);
          !silent.empty()) {
        fmt::print(stderr, "simclock: {}\n",
                   records::harmless(fmt::format("{} leaves out these hosts, which may still have some of run {}:{}",
                                                 options.cluster_file.string(), summary.run, silent)));
      }
      fmt::print("Discarded what run {} left on its hosts.\n", summary.run);
    } catch (const std::runtime_error& error) {
      runs.size() > 1 ? fmt::print(stderr, "simclock: {}\n", records::harmless(error.what())) : throw;
      is_all_gone = false;
    }
  }
  if (!is_all_gone) {
    throw CommandFailed{};
  }
}

void add_discard(CLI::App& app) {
  const auto options = std::make_shared<DiscardOptions>();
  CLI::App& command = *app.add_subcommand("discard", "Remove all that a run or study has left on its hosts");
  command.add_option("DIR", options->results, "The results folder, which stays")->required();
  command.add_flag("--yes", options->yes, "Do not ask first");
  command.add_option("--cluster", options->cluster_file, "The run's hosts, if not those that DIR names")
      ->type_name("FILE");
  command.add_option("--run", options->run, "The run's id. With --cluster, DIR need not exist")->type_name("ID");
  command.callback([options] { discard(*options); });
}

}  // namespace

void add_file_commands(CLI::App& app) {
  add_files(app);
  add_discard(app);
}

}  // namespace simclock::cli
