#include "cluster/results/results_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <functional>
#include <sstream>

#include "base/anchored.h"
#include "base/error.h"
#include "base/link_counts.h"
#include "base/secrets.h"
#include "base/time.h"
#include "cluster/results/kept_setup.h"
#include "cluster/store/disk.h"
#include "cluster/store/parity.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "records/store/manifest.h"
#include "records/store/unwritten.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSummary = "summary.json";
constexpr const char* kHosts = "hosts.json";
constexpr const char* kProgress = "progress.jsonl";
constexpr const char* kUsage = "usage.json";
constexpr const char* kReserve = ".reserve";
constexpr size_t kReserveBytes = 64 << 10;
constexpr std::array kNamesOfRun{kSummary, kHosts, kProgress, kUsage, kReserve, "records", "guests", "agents"};

std::string tail_of(const fs::path& file, uint64_t bytes) {
  const uint64_t size = stamp_of(file).value_or(FileStamp{}).size;
  std::string tail;
  read_range(file, size - std::min(size, bytes), bytes, [&](ByteView chunk) { tail += as_text(chunk); });
  return tail;
}

// A power loss can leave blocks of zeros in a file that was not synced.
bool has_zeros(std::string_view text) { return text.find('\0') != std::string_view::npos; }

// Nothing if it is being written, or a crash has torn it. No result rests on it.
std::optional<ProgressLine> parse_progress_line(const std::string& text) try {
  const bool may_be_whole = text.starts_with("{\"") && !has_zeros(text);
  return may_be_whole ? std::optional(from_json_text<ProgressLine>(text, kProgress)) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

// As local agents leave it if their command is killed before it has given them anything.
bool is_unused_data(const fs::path& agents) try {
  const auto is_of_a_host = [](const fs::path& entry) { return entry.filename().native().starts_with("host"); };
  if (!fs::is_directory(fs::symlink_status(agents)) ||
      !std::ranges::all_of(fs::directory_iterator(agents), is_of_a_host)) {
    return false;
  }
  return std::ranges::all_of(fs::recursive_directory_iterator(agents), [](const fs::directory_entry& entry) {
    return !entry.is_symlink() &&
           (entry.is_directory() || (entry.path().filename() == kRunsFolderMark && entry.file_size() == 0));
  });
} catch (const fs::filesystem_error&) {
  return false;
}

// As a `collect` leaves it that is killed before it has written anything.
bool is_only_room(const fs::path& reserve) {
  return fs::is_regular_file(fs::symlink_status(reserve)) && fs::file_size(reserve) <= kReserveBytes &&
         read_file(reserve).find_first_not_of('\0') == std::string::npos;
}

// Whether records/ and guests/ are as a run makes them before its first commit, with nothing of the user's.
bool has_no_records(const fs::path& results) {
  const auto is_of_run = [](const fs::directory_entry& entry) {
    constexpr std::array kNames{"run.json",     "run.json.partial",       "network.json",  "network.json.partial",
                                kKeptSetupFile, kUnfinishedKeptSetupFile, "manifest.json", "manifest.json.next",
                                "origins.json", "origins.json.partial"};
    return fs::is_regular_file(entry.symlink_status()) && std::ranges::count(kNames, entry.path().filename()) > 0;
  };
  const auto has_no_output = [](const fs::directory_entry& entry) {
    const fs::path name = entry.path().filename();
    return !entry.is_symlink() &&
           (entry.is_directory() || ((name == "stdout" || name == "stderr") && entry.file_size() == 0));
  };
  if (!std::ranges::all_of(fs::directory_iterator(results / "records"), is_of_run) ||
      !std::ranges::all_of(fs::recursive_directory_iterator(results / "guests"), has_no_output)) {
    return false;
  }
  if (fs::exists(records::manifest_path(results))) {
    const records::RecordsManifest manifest = records::read_manifest(results);
    return manifest.tapes.empty() && manifest.saved_until == kStart;
  }
  // Names alone may be those of a user's files. A run describes itself first.
  return std::ranges::all_of(fs::directory_iterator(results / "records"),
                             [](const fs::path& file) { return file.filename() == "run.json.partial"; }) ||
         read_if_there(results / "records/run.json").find("\"epoch_seconds\":") != std::string::npos;
}

// Of a host's folder for a run.
bool has_no_sign_of_commit(const fs::path& run) {
  const VoteFile vote(run);
  return !vote.vote().accepted && !vote.has_lost_one();
}

bool has_setup(const fs::path& run) {
  return fs::exists(run / kSetupFile) || fs::exists(run / parity_name(kSetupFile));
}

// Whether local agents have nothing but folders of runs that are `is_unbegun`.
bool has_only(const fs::path& agents, const std::function<bool(const fs::path&)>& is_unbegun) {
  for (auto entry = fs::recursive_directory_iterator(agents); entry != fs::end(entry); ++entry) {
    const std::string name = entry->path().filename();
    const bool is_folder = fs::is_directory(entry->symlink_status());
    if (entry.depth() == 2) {
      entry.disable_recursion_pending();
    }
    if (!(entry.depth() == 0   ? is_folder && name.starts_with("host")
          : entry.depth() == 1 ? name == (is_folder ? "runs" : kRunsFolderMark)
                               : is_folder && is_unbegun(entry->path()))) {
      return false;
    }
  }
  return true;
}

// For a file that no host has.
void sync_or_write_again(const fs::path& file) {
  const std::string contents = read_file(file);
  try {
    sync_path(file);
  } catch (const std::system_error&) {
    write_file_durably(file, as_view(contents));
  }
}

}  // namespace

void require_room_below(const fs::path& results) {
  // Local agents have their data folders in it.
  if (!leaves_room_for_a_run(without_dots(results) / "agents/host9999")) {
    throw InputError(
        fmt::format("cannot write results to {}: its path leaves too few of Linux's {} bytes for a run's files",
                    results.string(), PATH_MAX));
  }
}

ResultsFolder::~ResultsFolder() {
  if (locked_) {
    remove_unused_folders(std::move(*locked_));
  }
}

void ResultsFolder::lock() {
  take_lock();
  // What is found to be right is not written again, so the disk must have it. Agents see to their own.
  records::write_again_what_is_unwritten(path_, {kNamesOfRun.begin(), kNamesOfRun.end() - 1});
}

void ResultsFolder::lock_again() try { lock(); } catch (const InputError& error) {
  throw std::runtime_error(error.what());
}

void ResultsFolder::take_lock() try {
  if (std::error_code closed; !fs::exists(path_ / kSummary, closed)) {
    require_room_below(path_);
  }
  // `status` and `logs` hold the lock for an instant, and so does a coordinator that has been killed but has not quite
  // gone. Other commands will follow the path as it was given, so all of that must be there.
  auto locked = make_and_lock_folder(as_given_, 300ms);
  if (!locked) {
    throw InputError(fmt::format("another simclock command is working on the run in {}", path_.string()));
  }
  held_.emplace(path_, locked_.emplace(std::move(*locked)).lock.folder());
  check_call(access(path_.c_str(), W_OK), "cannot write");
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot write results to {}: {}", path_.string(), error.code().message()));
}

std::optional<std::string> ResultsFolder::occupied_name() const {
  for (const char* name : kNamesOfRun) {
    if (fs::exists(fs::symlink_status(path() / name)) &&
        !(name == kNamesOfRun.back() && is_unused_data(path() / name)) &&
        !(name == std::string_view(kReserve) && is_only_room(path() / name))) {
      return name;
    }
  }
  return std::nullopt;
}

bool ResultsFolder::holds_false_start() const try {
  const auto has = [this](const char* name) { return fs::exists(fs::symlink_status(path() / name)); };
  const auto is_link = [this](const char* name) { return fs::is_symlink(path() / name); };
  const auto is_folder = [this](const char* name) { return fs::is_directory(path() / name); };
  if (std::ranges::any_of(kNamesOfRun, is_link) ||
      std::ranges::any_of(std::array{kHosts, kProgress, kUsage, kReserve}, is_folder) || !has_no_records(path())) {
    return false;
  }
  const std::optional<Summary> found = summary();
  if (!found) {
    // Hosts are given the setup while the first summary is being written, and nothing is proposed before that is there.
    const auto is_unbegun = [](const fs::path& run) {
      return has_no_sign_of_commit(run) && stamp_of(run.parent_path().parent_path() / kRunsFolderMark);
    };
    return !has(kHosts) && !has(kUsage) && last_progress().virtual_ns == 0 && (!has(kProgress) || has("agents")) &&
           (!has("agents") || is_unused_data(path() / "agents") || has_only(path() / "agents", is_unbegun));
  }
  if (found->run.empty() || found->ended || found->virtual_seconds > 0 || found->saved_until_ns > 0 ||
      last_progress().saved_until_ns > 0) {
    return false;
  }
  const auto is_unfounded = [&](const fs::path& run) {
    return run.filename() == found->run && !has_setup(run) && has_no_sign_of_commit(run);
  };
  // Once a cluster's hosts have been given guests, that none knows the run may mean that they are other hosts.
  return found->cluster_file.empty() ? has_only(path() / "agents", is_unfounded) : !has(kHosts) && !has("agents");
} catch (const std::runtime_error&) {
  return false;
}

void ResultsFolder::remove_run() {
  for (const char* name : kNamesOfRun) {
    anchored::remove_all(path() / name);
  }
}

void ResultsFolder::remove_hosts() const { anchored::remove_all(path() / kHosts); }

std::optional<Summary> ResultsFolder::summary() const {
  if (!stamp_of(path() / kSummary)) {
    return std::nullopt;
  }
  return from_json_text<Summary>(read_file(path() / kSummary), path() / kSummary);
}

std::vector<HostEntry> ResultsFolder::hosts() const {
  const std::string text = read_if_there(path() / kHosts);
  return text.empty() || has_zeros(text) ? std::vector<HostEntry>{}
                                         : from_json_text<std::vector<HostEntry>>(text, path() / kHosts);
}

Usage ResultsFolder::usage() const {
  try {
    return from_json_text<Usage>(read_if_there(path() / kUsage), path() / kUsage);
  } catch (const InputError&) {
    return {};
  }
}

ProgressLine ResultsFolder::last_progress() const {
  const std::vector<ProgressLine> lines = recent_progress(1 << 16);
  return lines.empty() ? ProgressLine{} : lines.back();
}

std::vector<ProgressLine> ResultsFolder::recent_progress(uint64_t bytes) const {
  std::vector<ProgressLine> lines;
  std::istringstream tail(tail_of(path() / kProgress, bytes));
  for (std::string line; std::getline(tail, line);) {
    if (auto parsed = parse_progress_line(line)) {
      lines.push_back(std::move(*parsed));
    }
  }
  // A power loss can leave any number of zeros after the last whole line.
  const bool has_more = stamp_of(path() / kProgress).value_or(FileStamp{}).size > bytes;
  return lines.empty() && has_more ? recent_progress(2 * bytes + 1) : lines;
}

WallTimeUse ResultsFolder::wall_time_until(double wall_seconds) const {
  WallTimeUse sum;
  std::ifstream file(anchored::Path(path() / kProgress).c_str());
  for (std::string text; std::getline(file, text);) {
    // Nine lines in ten have none, and a long run has a million.
    const auto line = text.find("\"wall_time\"") != std::string::npos ? parse_progress_line(text) : std::nullopt;
    if (line && line->wall_seconds > wall_seconds) {
      break;
    }
    sum.add(line ? line->wall_time : WallTimeUse{});
  }
  return sum;
}

void ResultsFolder::reserve_space() const {
  const uint64_t bytes = kReserveBytes + stamp_of(path() / kSummary).value_or(FileStamp{}).size;
  const auto reserve = FileDescriptor::open(path() / kReserve, O_WRONLY | O_CREAT);
  if (const int error = posix_fallocate(reserve.get(), 0, static_cast<off_t>(bytes)); error != 0) {
    release_reserve();
    throw std::system_error(error, std::generic_category(), "cannot write results to " + path_.string());
  }
}

void ResultsFolder::release_reserve() const { unlink(anchored::Path(path() / kReserve).c_str()); }

void ResultsFolder::write(Summary summary) const {
  try {
    for (const char* name : {kHosts, kProgress, kUsage}) {
      if (summary.status != "running" && stamp_of(path() / name)) {
        sync_or_write_again(path() / name);
      }
    }
  } catch (const std::system_error& error) {
    summary.warnings.emplace_back(error.what());
  }
  write_file_durably(path() / kSummary, as_view(to_json_text(summary)));
}

void ResultsFolder::write(const std::vector<HostEntry>& hosts) const {
  const std::string text = to_json_text(hosts);
  // No cluster file need list an added host, so this may be the only way to the run.
  std::ranges::any_of(hosts, &HostEntry::added) ? write_file_durably(path() / kHosts, as_view(text))
                                                : replace_file(path() / kHosts, as_view(text));
}

void ResultsFolder::write(const Usage& usage) const { replace_file(path() / kUsage, as_view(to_json_text(usage))); }

void ResultsFolder::mend_progress() const {
  const std::string found = read_if_there(path() / kProgress);
  std::string whole;
  std::istringstream lines(found);
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    whole += has_zeros(line) ? "" : line + '\n';
  }
  if (whole == found) {
    return;
  }
  // Cutting it needs no room, but would cut its hard links too.
  found.starts_with(whole) && !may_have_other_names(anchored::Path(path() / kProgress).get())
      ? anchored::resize_file(path() / kProgress, whole.size())
      : write_file_durably(path() / kProgress, as_view(whole));
}

void ResultsFolder::append(const ProgressLine& line) {
  const fs::path file = path() / kProgress;
  if (!has_mended_progress_) {
    mend_progress();
    has_mended_progress_ = true;
  }
  detach_from_hard_links(file);
  FileDescriptor::open(file, O_WRONLY | O_CREAT | O_APPEND).write_all(as_view(to_json_text(line, -1)));
}

}  // namespace simclock::cluster
