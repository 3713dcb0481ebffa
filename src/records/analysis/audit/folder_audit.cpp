#include "records/analysis/audit/folder_audit.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <tbb/parallel_for.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <map>
#include <optional>

#include "base/content_id.h"
#include "base/folder_lock.h"
#include "records/analysis/event_account.h"
#include "records/analysis/kept_outcome.h"
#include "records/analysis/kept_verdict.h"
#include "records/analysis/summary.h"
#include "records/analysis/text.h"
#include "records/store/file_choice.h"
#include "records/store/folder_tree.h"
#include "records/store/guest_output.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;
using guest::OutputStream;

// A double does not hold every nanosecond of a long run.
constexpr Duration kErrorOfSeconds = 1us;

// While a run goes on, or if its coordinator was killed, a file may be ahead of the manifest.
bool holds(const fs::path& path, const OutputDigest& recorded, bool may_be_longer) {
  if (!fs::is_regular_file(path) ||
      (may_be_longer ? fs::file_size(path) < recorded.size() : fs::file_size(path) != recorded.size())) {
    return false;
  }
  const auto file = FileDescriptor::open(path, O_RDONLY);
  OutputDigest found;
  for (Bytes buffer; found.size() < recorded.size(); found.add(buffer)) {
    buffer.resize(std::min<uint64_t>(recorded.size() - found.size(), 1 << 20));
    if (file.read_fully(buffer) != buffer.size()) {
      return false;
    }
  }
  return found.hash() == recorded.hash();
}

class FileChecker {
 public:
  FileChecker(const SavedRun& run, Findings& findings) : run_(run), findings_(findings) {}

  void check(const LeftFile& file) {
    if (!cursor_ || guest_ != file.guest) {
      guest_ = file.guest;
      cursor_.emplace(guest_folder(run_.folder, run_.name_of(guest_)) / "files");
    }
    if ((S_ISREG(file.mode) || S_ISDIR(file.mode) || S_ISLNK(file.mode)) && !is_as_recorded(*cursor_, file)) {
      findings_.fail(Check::kGuestFolders,
                     fmt::format("{}/{} is missing or changed", cursor_->root().string(), file.path));
    }
  }

 private:
  bool is_as_recorded(FolderCursor& cursor, const LeftFile& file) try {
    const EntryAt entry = cursor.locate(file.path);
    if (fstatat(entry.folder, entry.name.c_str(), &status_, AT_SYMLINK_NOFOLLOW) != 0 ||
        (status_.st_mode & S_IFMT) != (file.mode & S_IFMT)) {
      return false;
    }
    if (S_ISLNK(file.mode)) {
      std::array<char, PATH_MAX> target;
      const ssize_t size = readlinkat(entry.folder, entry.name.c_str(), target.data(), target.size());
      return size >= 0 && std::string_view(target.data(), size) == file.link_target;
    }
    return S_ISDIR(file.mode) || is_file_of(entry, file.id);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory) {
      throw;
    }
    return false;
  }

  bool is_file_of(const EntryAt& entry, const ContentId& id) {
    if (static_cast<uint64_t>(status_.st_size) != id.size) {
      return false;
    }
    const std::pair inode{status_.st_dev, status_.st_ino};
    const auto known = linked_.find(inode);
    const ContentId found = known != linked_.end() ? known->second : content_id_of(entry.open(O_RDONLY), id.size);
    if (status_.st_nlink > 1) {
      linked_.emplace(inode, found);
    }
    return found == id;
  }

  const SavedRun& run_;
  Findings& findings_;
  GuestId guest_ = 0;
  std::optional<FolderCursor> cursor_;
  struct stat status_ {};
  std::map<std::pair<dev_t, ino_t>, ContentId> linked_;
};

void compare_totals(const Totals& claimed, const Totals& recorded, Findings& findings) {
  const auto compare = [&](std::string_view key, const auto& in_summary, const auto& in_records) {
    if (in_summary != in_records) {
      findings.fail(Check::kSummary, fmt::format("{} is {}, but the records give {}", key, in_summary, in_records));
    }
  };
  compare("digest", claimed.digest, recorded.digest);
  compare("packets.sent", claimed.sent, recorded.sent);
  compare("packets.delivered", claimed.delivered, recorded.delivered);
  compare("packets.dropped", claimed.dropped, recorded.dropped);
  compare("lateness_ns.min", claimed.least_lateness.count(), recorded.least_lateness.count());
  compare("lateness_ns.max", claimed.most_lateness.count(), recorded.most_lateness.count());
}

// Up to 0.11.0, a link's line did not end with its further settings in brackets.
nlohmann::json without_further_settings(nlohmann::json events) {
  for (nlohmann::json& event : events) {
    if (const std::string text = event["text"]; event["action"] == "link" && text.ends_with(')')) {
      event["text"] = text.substr(0, text.rfind(" ("));
    }
  }
  return events;
}

// Earlier releases told of events by other rules.
void compare_events(const SavedRun& run, Findings& findings) {
  nlohmann::json claimed = nlohmann::json::parse(read_file(run.folder / "summary.json"));
  if (run.scenario.occurrences.empty() && !claimed.contains("missed_events")) {
    return;
  }
  nlohmann::json recorded = event_account(run);
  // Nothing in the records tells whether 0.16.0 wrote them.
  if (claimed["missed_events"] != recorded["missed_events"] ||
      claimed["events_after_end"] != recorded["events_after_end"]) {
    recorded = event_account(run, MissRule::kEarlier);
  }
  if (claimed["events"] != recorded["events"]) {
    recorded["events"] = event_account(run, MissRule::kTodays, Wording::kEarlier)["events"];
  }
  for (const auto& [key, value] : recorded.items()) {
    if (key != "warnings" && claimed[key] != value &&
        (key != "events" || claimed[key] != without_further_settings(value))) {
      findings.fail(Check::kSummary, key + " is not what the records give");
    }
  }
}

}  // namespace

void check_summary(const SavedRun& run, const Totals& recorded, Findings& findings) {
  // A command that is at work writes the summary last.
  if (is_locked(run.folder)) {
    return findings.skip(Check::kSummary, "the run is still going on");
  }
  const RecordsSummary summary = read_summary(run.folder);
  // Nothing tells a tape that was copied too early from one that was cut later.
  if (run.is_live_copy && summary.saved_until > run.manifest.limit()) {
    return findings.fail(
        Check::kSummary,
        fmt::format("saved_until_ns is {}, but this copy's records go only up to {}; `simclock collect` adds the rest",
                    to_ns(summary.saved_until), to_ns(run.manifest.limit())));
  }
  // A run on one host calls nothing saved.
  if (run.is_live_copy && summary.shown_until > run.manifest.limit() + kErrorOfSeconds) {
    return findings.fail(
        Check::kSummary,
        fmt::format("virtual_seconds is {}, but this copy's records go only up to {}; `simclock collect` adds the rest",
                    seconds_text(summary.shown_until), seconds_text(run.manifest.limit())));
  }
  if (summary.lost_until > run.manifest.limit() && !run.manifest.complete) {
    findings.fail(Check::kSummary,
                  fmt::format("records were saved until {} s, but `collect` found them only up to {} s",
                              seconds_text(summary.lost_until), seconds_text(run.manifest.limit())));
  }
  const RecordsManifest now = read_manifest(run.folder);
  const bool went_on = now.saved_until != run.manifest.saved_until || now.complete != run.manifest.complete;
  if (summary.status == "running" || went_on) {
    findings.skip(Check::kSummary, "the run is still going on, or its coordinator died");
    return;
  }
  if (summary.status == "completed" && !run.manifest.complete) {
    findings.fail(Check::kSummary, "status is completed, but the records stop before the end");
  }
  if (summary.saved_until > run.manifest.limit()) {
    findings.fail(Check::kSummary, fmt::format("saved_until_ns is {}, but the records go up to {}",
                                               to_ns(summary.saved_until), to_ns(run.manifest.limit())));
  }
  const bool knows_copies = run.manifest.tracks_copies || (summary.hosts == 1 && run.manifest.had_checksum);
  if (knows_copies && summary.copies > 1 && summary.saved_until > run.manifest.on_two_hosts_until) {
    findings.fail(Check::kSummary, fmt::format("saved_until_ns is {}, but the records were on two hosts up to {}",
                                               to_ns(summary.saved_until), to_ns(run.manifest.on_two_hosts_until)));
  }
  if (summary.status == "completed" && !summary.ended) {
    findings.fail(Check::kSummary, "status is completed, but ended is not true");
  }
  if (summary.ended) {
    if (abs(summary.shown_until - run.manifest.limit()) > kErrorOfSeconds) {
      findings.fail(Check::kSummary,
                    fmt::format("virtual_seconds is {}, but the records go up to {}", seconds_text(summary.shown_until),
                                seconds_text(run.manifest.limit())));
    }
    compare_events(run, findings);
  }
  if (const auto difference = find_other_outcome(run.folder)) {
    findings.fail(Check::kSummary, *difference);
  }
  compare_totals(summary.totals, recorded, findings);
  if (const auto kept = summary.metrics ? other_metrics_kept(run, *summary.metrics) : std::nullopt) {
    findings.fail(Check::kSummary, fmt::format("metrics is {}, but the records give {}", *summary.metrics, *kept));
  }
  if (const auto difference = summary.metrics ? find_other_verdict(run.folder) : std::nullopt) {
    findings.fail(Check::kSummary, *difference);
  }
}

void check_guest_folders(const SavedRun& run, const std::vector<GuestAudit>& guests, Findings& findings) {
  const bool may_be_longer = !run.manifest.complete;
  std::atomic<size_t> earlier_files = 0;
  tbb::parallel_for(size_t{0}, guests.size(), [&](GuestId guest) {
    for (const OutputStream stream : {OutputStream::kStdout, OutputStream::kStderr, OutputStream::kStrace}) {
      const OutputDigest& recorded = guests[guest].outputs[static_cast<size_t>(stream)];
      const fs::path path = guest_folder(run.folder, run.name_of(guest)) / name_of(stream);
      if (run.is_live_copy && (!fs::exists(path) || fs::file_size(path) < recorded.size())) {
        earlier_files += recorded.size() > 0 ? 1 : 0;
      } else if ((stream != OutputStream::kStrace || recorded.size() > 0) && !holds(path, recorded, may_be_longer)) {
        findings.fail(Check::kGuestFolders, path.string() + " is missing or changed");
      }
    }
  });
  if (earlier_files > 0) {
    findings.skip(Check::kGuestFolders, "some were copied before the records, while the run went on");
  }
  if (run.manifest.complete) {
    FileChecker checker(run, findings);
    FileChoice(run.folder, run.manifest, keeps_of(run.scenario))
        .replay_copied(std::bind_front(&FileChecker::check, &checker));
  }
}

}  // namespace simclock::records
