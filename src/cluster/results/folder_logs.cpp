#include "cluster/results/folder_logs.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

#include "base/anchored.h"
#include "base/file_descriptor.h"
#include "cluster/store/disk.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/volume.h"
#include "cluster/transport/key.h"
#include "records/format/damaged_records.h"
#include "records/format/stream_hash.h"
#include "records/store/folder_tree.h"
#include "records/store/manifest.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOutline = ".outline";
constexpr const char* kLedgers = ".ledgers";
constexpr const char* kProposal = "proposal";

std::string outline_of(const std::string& log) { return fs::path(log).filename().replace_extension(kOutline); }

uint32_t epoch_of(const std::string& log) {
  const std::string name = outline_of(log);
  uint32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

}  // namespace

fs::path FolderLogs::path_of(const std::string& name) const { return records::records_folder(results_.path()) / name; }

std::string FolderLogs::path_of_outline(const std::string& log) {
  return records::records_folder({}) / outline_of(log);
}

FolderLogs::Mark FolderLogs::mark() {
  const std::scoped_lock lock(mutex_);
  return added_;
}

void FolderLogs::go_on_from(Mark mark) {
  const std::scoped_lock lock(mutex_);
  added_ = std::move(mark);
}

// A later command writes the same bytes to the same places, which mends them and leaves the rest of the file alone.
void FolderLogs::write(const std::string& name, records::FileStart& written, const LogFrame& frame, ByteView contents,
                       bool may_replace) {
  const fs::path path = path_of(name);
  detach_from_hard_links(path);
  if (begun_.insert(name).second) {
    unsynced_.insert(path.parent_path());
  }
  if (may_replace || written.length >= stamp_of(path).value_or(FileStamp{}).size) {
    const auto file = FileDescriptor::open(path, O_WRONLY | O_CREAT);
    file.seek(written.length);
    file.write_all(bytes_of(frame));
    file.write_all(contents);
  }
  unsynced_.insert(path);
  written.add(bytes_of(frame));
  written.add(contents);
}

void FolderLogs::add(const std::string& log, uint64_t offset, const LogFrame& frame, ByteView contents,
                     bool is_checked) {
  const std::scoped_lock lock(mutex_);
  Added added = offset == 0 ? Added{} : added_[log];
  write(outline_of(log), added.outline, frame, is_in_tape(frame) ? ByteView{} : contents, is_checked);
  added_[log] = {offset + sizeof frame + contents.size(), added.outline};
}

void FolderLogs::secure(const Ledger& ledger) {
  std::unique_lock lock(mutex_);
  // A file of its own, since another command's may end in the middle of a frame.
  ledgers_ = ledgers_.empty() ? fmt::format("{:016x}{}", random_id(), kLedgers) : ledgers_;
  const Bytes contents = encode_logged_ledger({}, sealer_.next(ledger));
  write(ledgers_, ledgers_written_, LogFrame::of(ledgers_, kLedgerFrame, contents.size()), contents, true);
  const std::set<fs::path> paths = std::exchange(unsynced_, {});
  lock.unlock();
  records::sync_all({paths.begin(), paths.end()});
}

void FolderLogs::note_proposal(const Ledger& sealed) const try {
  replace_file(path_of(kProposal), encode_logged_ledger({}, sealed));
} catch (const std::runtime_error&) {
  // Showing the ledger meets the same, and reports it.
}

std::optional<Ledger> FolderLogs::last_proposal(const Ledger& earlier) const {
  const std::optional<Ledger> sealed = decode_logged_ledger(as_view(read_if_there(path_of(kProposal))));
  return sealed ? unsealed(*sealed, earlier) : std::nullopt;
}

void FolderLogs::remove_all() {
  const std::scoped_lock lock(mutex_);
  for (const fs::path& file : list_folder(path_of(""))) {
    if (file.extension() == kOutline || file.extension() == kLedgers || file.filename() == kProposal) {
      anchored::remove(file);
    }
  }
  unsynced_.clear();
}

void FolderLogs::note_volumes(const Ledger& ledger) {
  const std::scoped_lock lock(mutex_);
  for (const Volume& volume : ledger.shelf.volumes) {
    if (const auto [known, is_new] = logs_in_volumes_.try_emplace(volume.file.name); is_new) {
      known->second = ledger.logs_in(volume);
    }
  }
}

void FolderLogs::forget_volumes_but(const Ledger& ledger) {
  const std::scoped_lock lock(mutex_);
  // Names sort as their epochs do, and the present one's may be of a later ledger.
  std::erase_if(logs_in_volumes_, [&](const auto& known) {
    const auto is_it = [&](const Volume& volume) { return volume.file.name == known.first; };
    return known.first < log_name(ledger.version.epoch, 0) && std::ranges::none_of(ledger.shelf.volumes, is_it);
  });
}

bool FolderLogs::read_volume(const std::vector<StoredFile>& logs, uint64_t offset, uint64_t length,
                             const std::function<void(ByteView)>& on_chunk) {
  const std::string table = table_of_volume(logs);
  const uint64_t end = offset + length;
  if (offset < table.size()) {
    on_chunk(as_view(std::string_view(table).substr(offset, length)));
  }
  uint64_t at = table.size();
  for (const StoredFile& log : logs) {
    const uint64_t from = std::max(at, offset);
    if (const uint64_t until = std::min(at + log.length, end);
        from < until && !read(log.name, from - at, until - from, on_chunk)) {
      return false;
    }
    at += log.length;
  }
  return end <= at;
}

bool FolderLogs::holds(const StoredFile& log) {
  const std::pair key(log.name, log.length);
  if (const std::scoped_lock lock(mutex_); checked_.contains(key)) {
    return checked_.at(key);
  }
  StreamHash checksum;
  const bool is_sound =
      read(log.name, 0, log.length, [&](ByteView chunk) { checksum.add(chunk); }) && checksum.value() == log.checksum;
  const std::scoped_lock lock(mutex_);
  return checked_[key] = is_sound;
}

FolderLogs::Place FolderLogs::place_before(const std::string& log, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  const std::map<uint64_t, Place>& places = places_[log];
  const auto later = places.upper_bound(offset);
  return later == places.begin() ? Place{} : std::prev(later)->second;
}

bool FolderLogs::read(const std::string& log, uint64_t offset, uint64_t length,
                      const std::function<void(ByteView)>& on_chunk) {
  if (std::unique_lock lock(mutex_); logs_in_volumes_.contains(log)) {
    const std::vector<StoredFile> logs = logs_in_volumes_.at(log);
    lock.unlock();
    return read_volume(logs, offset, length, on_chunk);
  }
  const uint64_t end = offset + length;
  const fs::path outline = path_of(outline_of(log));
  // Of `size` bytes that the log has at `in_log`, hands over those that were asked for.
  const auto copy = [&](uint64_t in_log, uint64_t size, const fs::path& file, uint64_t in_file) {
    const uint64_t from = std::max(in_log, offset);
    const uint64_t until = std::min(in_log + size, end);
    return from >= until || read_copy(file, in_file + from - in_log, until - from, on_chunk);
  };
  Place place = place_before(log, offset);
  while (place.in_log < end) {
    std::optional<LogFrame> frame;
    read_copy(outline, place.in_outline, sizeof(LogFrame), [&](ByteView header) { frame = LogFrame::from(header); });
    if (!frame || !frame->is_of(log, FrameAge::kPresent)) {
      return false;
    }
    const uint64_t in_tape = is_in_tape(*frame) ? frame->length : 0;
    const uint64_t outlined = sizeof(LogFrame) + frame->length - in_tape;
    uint64_t& tape_offset = place.in_tapes[frame->worker];
    if (!copy(place.in_log, outlined, outline, place.in_outline) ||
        !copy(place.in_log + outlined, in_tape, path_of(records::TapeId{epoch_of(log), frame->worker}.file_name()),
              tape_offset)) {
      return false;
    }
    if (place.in_log + outlined + in_tape > end) {
      break;
    }
    place.in_log += outlined + in_tape;
    place.in_outline += outlined;
    tape_offset += in_tape;
  }
  const std::scoped_lock lock(mutex_);
  places_[log][place.in_log] = place;
  return true;
}

std::optional<Ledger> FolderLogs::last_ledger(Instant shown_until) const {
  std::optional<Ledger> last;
  Ledger whole;
  const auto consider = [&](const LogFrame&, ByteView contents) {
    auto ledger = decode_logged_ledger(contents);
    if (ledger && ledger->seal == 0) {
      whole = *ledger;
    }
    if (ledger && records::interval_of(ledger->shown_until) <= records::interval_of(shown_until) &&
        (!last || std::tie(ledger->shown_until, ledger->version) > std::tie(last->shown_until, last->version))) {
      ledger = unsealed(std::move(*ledger), whole);
      last = ledger ? std::move(ledger) : last;
    }
  };
  for (const fs::path& file : list_folder(path_of(""))) {
    LogParser parser(file.filename(), FrameAge::kPresent);
    try {
      const uint64_t size = file.extension() == kLedgers ? stamp_of(file).value_or(FileStamp{}).size : 0;
      read_copy(file, 0, size, [&](ByteView chunk) { parser.feed(chunk, consider); });
    } catch (const records::DamagedRecords&) {
      // A power loss has torn its end.
    }
  }
  return last;
}

}  // namespace simclock::cluster
