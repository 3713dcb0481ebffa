#include "cluster/coordinator/gathering/record_gatherer.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/anchored.h"
#include "base/disk_reserve.h"
#include "base/file_descriptor.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/shelver.h"
#include "cluster/store/log_format.h"
#include "cluster/store/logged_ledger.h"
#include "records/store/guest_output.h"
#include "records/store/tape_file.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr size_t kLogsAtOnce = 8;

struct RepeatedDifferently : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Of a copy that lacks the log's checksum: whether its first ledger shows it to be another log's bytes, which the
// frames of earlier formats do not. A copy that was cut back ends with a ledger of a later epoch.
bool is_of_another_log(RemoteFiles& remote, HostId host, const StoredFile& log, uint32_t epoch,
                       const std::stop_token& stop) {
  std::optional<Epoch> first;
  LogParser parser(log.name, FrameAge::kAny);
  const auto on_frame = [&](const LogFrame& frame, ByteView contents) {
    if (const auto ledger = first || frame.worker != kLedgerFrame ? std::nullopt : decode_logged_ledger(contents)) {
      first = ledger->version.epoch;
    }
  };
  try {
    remote.read(
        host, {log.name, 0, log.length}, [&](ByteView chunk) { parser.feed(chunk, on_frame); }, stop);
  } catch (const NetworkError& error) {
    throw OutOfReach(error.what());
  } catch (const records::DamagedRecords&) {
    // What came before will do.
  }
  return first && first->number <= epoch && log.name.find(first->name()) == std::string::npos;
}

// The later epochs went back to this instant.
Instant final_before(const Ledger& ledger, const EpochLogs& epoch_logs) {
  return &epoch_logs == &ledger.logs_by_epoch.back() ? ledger.checkpoint.at : std::next(&epoch_logs)->from;
}

std::filesystem::path made(const std::filesystem::path& folder) {
  anchored::create_directories(folder);
  return folder;
}

Instant binding_until(const Ledger& ledger, uint32_t epoch) {
  Instant until = ledger.final_until();
  for (const EpochLogs& later : ledger.logs_by_epoch) {
    until = std::min(until, later.epoch > epoch ? later.takes_over_at : kNever);
  }
  return until;
}

}  // namespace

RecordGatherer::RecordGatherer(const std::filesystem::path& folder, const scenario::Scenario& scenario,
                               OtherRuns others, bool uses_bookmark)
    : folder_(made(folder)),
      scenario_(scenario),
      repeatable_(is_repeatable(scenario)),
      bookmarker_(folder),
      bookmark_(uses_bookmark ? bookmarker_.load() : std::nullopt),
      writer_(open_writer()),
      found_(writer_.manifest()),
      origins_(folder),
      logs_(folder, repeatable_),
      blocks_(scenario),
      host_files_(std::move(others)),
      shown_{.until = writer_.shown_until(),
             .saved_until = found_.on_two_hosts_until,
             .totals = writer_.totals(),
             .is_withheld = writer_.withholds_manifest()} {}

records::ResultsWriter RecordGatherer::open_writer() {
  try {
    if (bookmark_) {
      return {folder_, scenario_, &bookmark_->writer};
    }
  } catch (const records::DamagedRecords&) {
    bookmark_.reset();
  }
  return {folder_, scenario_};
}

void RecordGatherer::keep_only_spare_copy(const RoomLimits& limits) {
  constexpr uint64_t kShares = 8;
  shown_.is_in_folder = false;
  least_free_bytes_ = (disk_space(folder_).free_bytes / kShares + bytes_taken_by(folder_) / kShares) * (kShares - 1);
  spare_bytes_left_ = limits.disk_bytes > 0 ? limits.disk_bytes / kShares : INT64_MAX;
}

void RecordGatherer::store(records::TapeId tape, ByteView segment) {
  if (!has_dropped_records_) {
    writer_.add(tape, segment);
  }
}

void RecordGatherer::drop_records_unless_room_for(uint64_t bytes) {
  if (!has_dropped_records_ &&
      ((spare_bytes_left_ -= bytes) < 0 || disk_space(folder_).free_bytes < least_free_bytes_ + bytes)) {
    drop_records();
  }
}

void RecordGatherer::drop_records() {
  has_dropped_records_ = true;
  logs_.remove_all();
  for (const auto& [id, tape] : writer_.manifest().tapes) {
    anchored::remove(records::records_folder(folder_) / id.file_name());
  }
  writer_ = open_writer();
}

// Before any log has been read.
void RecordGatherer::open_without_bookmark() {
  const std::scoped_lock lock(mutex_);
  bookmark_.reset();
  writer_ = open_writer();
  found_ = writer_.manifest();
  shown_.until = writer_.shown_until();
  shown_.totals = writer_.totals();
  shown_.is_withheld = writer_.withholds_manifest();
}

void RecordGatherer::take_up_sightings(const std::vector<LoggedSightings>& sightings) {
  for (const LoggedSightings& logged : sightings) {
    host_files_.add(logged.host, logged.interval, logged.sightings);
    bookmarker_.note(0, logged);
  }
}

void RecordGatherer::take_up_bookmark(const Ledger& ledger) {
  // The hosts have been rolled back, or have given up their checkpoint.
  if (bookmark_ && std::min(start_of_tail(ledger), ledger.checkpoint.at) <= bookmark_->reach) {
    open_without_bookmark();
  }
  if (!bookmark_) {
    return;
  }
  reach_ = bookmark_->reach;
  logs_.go_on_from(bookmark_->logs);
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    for (const StoredFile& log : epoch_logs.logs) {
      if (const auto added = bookmark_->logs.find(log.name); added != bookmark_->logs.end()) {
        progress_.skip(epoch_logs.epoch, log.name, added->second.length, bookmark_->reach + 1ns);
      }
    }
  }
  take_up_sightings(std::exchange(bookmark_->sightings, {}));
}

void RecordGatherer::pass_over_what_precedes(const History& history) {
  const auto& [ledger, manifest] = history;
  const std::optional<LogOffsets> unread = manifest.bookmark ? manifest.bookmark->unread_from : std::nullopt;
  // Nothing is compared or shown once the run has ended.
  const bool passes = !shown().is_in_folder && (unread || ledger.outcome);
  has_passed_over_records_ = !shown().is_in_folder && (passes || ledger.shelf.freed_epoch > 0);
  if (manifest.bookmark && (passes || ledger.shelf.freed_epoch > 0)) {
    take_up_sightings(Bookmarker::unpack_sightings(manifest.bookmark->sightings));
  }
  for (const EpochLogs& epoch_logs : passes ? ledger.logs_by_epoch : std::vector<EpochLogs>{}) {
    for (const StoredFile& log : epoch_logs.logs) {
      const uint64_t passed = unread && unread->contains(log.name)                     ? unread->at(log.name)
                              : !unread || epoch_logs.epoch < manifest.id.epoch.number ? log.length
                                                                                       : 0;
      progress_.skip(epoch_logs.epoch, log.name, passed, manifest.id.at);
    }
  }
}

std::optional<LedgerBookmark> RecordGatherer::bookmark_for(const Ledger& ledger) {
  // First, so that no frame is passed whose sightings are left out.
  std::optional<LogOffsets> unread_from = progress_.unread_from(ledger.checkpoint);
  std::optional<std::string> sightings = bookmarker_.pack_sightings(
      ledger.checkpoint.at, ledger.committed.checkpoint.at, std::bind_front(binding_until, std::cref(ledger)));
  return sightings ? std::optional(LedgerBookmark{std::move(unread_from), std::move(*sightings)}) : std::nullopt;
}

void RecordGatherer::advance_bookmarks(const Ledger& ledger) try {
  bookmarker_.advance(std::min(ledger.checkpoint.at, shown().until), std::bind_front(binding_until, std::cref(ledger)),
                      [this] {
                        // A frame reaches its outline last, so all else has at least as much.
                        FolderLogs::Mark logs = logs_.mark();
                        const std::scoped_lock lock(mutex_);
                        return Bookmark{reach_, writer_.mark(), std::move(logs)};
                      });
} catch (const std::system_error&) {
  const std::scoped_lock lock(mutex_);
  writer_.note_failed_sync(std::current_exception());
  throw;
}

std::optional<std::string> RecordGatherer::conflict_with(const Ledger& ledger, uint32_t last_epoch) const {
  for (const auto& [id, tape] : found_.tapes) {
    const auto epoch_logs = std::ranges::find(ledger.logs_by_epoch, id.epoch, &EpochLogs::epoch);
    const bool is_listed = epoch_logs != ledger.logs_by_epoch.end() && !epoch_logs->logs.empty();
    const bool is_another = is_listed && !origins_.agree_with(epoch_logs->epoch, epoch_logs->logs.front());
    // What the hosts lack of a run that repeats can be recorded again.
    const Instant common_until = is_listed && !is_another ? final_before(ledger, *epoch_logs) : tape.from;
    if (id.epoch <= last_epoch && (is_another || (!repeatable_ && tape.until > common_until))) {
      // A new folder would lack the freed records.
      return fmt::format(
          "the run has two histories: from {} on, {} has records that the hosts which answer did not go on from. Bring "
          "back the hosts that have them, or {}",
          scenario::format_duration(common_until.time_since_epoch()), folder_.string(),
          ledger.shelf.freed_epoch > 0 ? "use `simclock resume --as-new-run` in an archive, which keeps its present "
                                         "results in a folder inside it"
                                       : "name a new folder, with --run and either --cluster or a copy of agents/");
    }
  }
  return std::nullopt;
}

std::optional<std::string> RecordGatherer::lack_of_freed_records(const Ledger& ledger) const {
  const std::scoped_lock lock(mutex_);
  const Instant freed_until = ledger.shelf.freed_epoch > 0 ? ledger.end_of_epoch(ledger.shelf.freed_epoch) : kStart;
  // The manifest may be lost, or older than the tapes.
  if (!shown_.is_in_folder || shown_.until >= freed_until || writer_.has_records_until(freed_until)) {
    return std::nullopt;
  }
  return fmt::format(
      "{} lacks records that `simclock free` has taken off the hosts, so use a copy of a folder that has them. {}",
      folder_.string(), describe_archives(ledger));
}

bool RecordGatherer::has_each_epoch_of(const Ledger& ledger) const {
  return std::ranges::all_of(ledger.logs_by_epoch, [&](const EpochLogs& each) {
    const auto is_its_tape = [&](const auto& tape) { return tape.first.epoch == each.epoch; };
    return each.logs.empty() || std::min(final_before(ledger, each), ledger.shown_until) <= each.from ||
           (origins_.agree_with(each.epoch, each.logs.front()) && std::ranges::any_of(found_.tapes, is_its_tape));
  });
}

void RecordGatherer::fail_if(const std::optional<records::Divergence>& difference) const {
  if (difference) {
    throw RepeatedDifferently(fmt::format(
        "guest {} repeated differently after a recovery: its {} in the {} from {} are not as recorded before; "
        "something that it reads from its host has changed",
        scenario_.guests.at(difference->guest).name, difference->what, scenario::format_duration(records::kInterval),
        scenario::format_duration(difference->from.time_since_epoch())));
  }
}

RecordGatherer::Bounds RecordGatherer::bounds_of(const Ledger& ledger, const EpochLogs& epoch_logs) const {
  const bool goes_on = follows_ && epoch_logs.epoch == ledger.version.epoch.number;
  return {final_before(ledger, epoch_logs), goes_on ? kNever : binding_until(ledger, epoch_logs.epoch)};
}

void RecordGatherer::note_takeovers(const Ledger& ledger) {
  std::map<uint64_t, Instant> takeovers;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    takeovers[epoch_logs.epoch] = epoch_logs.takes_over_at;
  }
  writer_.note_takeovers(takeovers, ledger.final_until());
}

// From where what the folder has may be repeated by an epoch that it does not know.
Instant RecordGatherer::start_of_tail(const Ledger& ledger) const {
  const auto unseen = std::ranges::find_if(ledger.logs_by_epoch, [this](const EpochLogs& epoch_logs) {
    return std::ranges::none_of(found_.tapes, [&](const auto& tape) { return tape.first.epoch == epoch_logs.epoch; });
  });
  return unseen == ledger.logs_by_epoch.end() ? ledger.checkpoint.at : unseen->from;
}

void RecordGatherer::index_tapes(records::BlockIndex& index, const records::RecordsManifest& manifest, Instant from,
                                 Instant final_until) const {
  for (const auto& [id, tape] : manifest.tapes) {
    const Instant until = std::min(writer_.manifest().abandoned_from(id.epoch), final_until);
    const std::string name = records::records_folder({}) / id.file_name();
    const bool skips = bookmark_ && from > bookmark_->reach && bookmark_->writer.files.contains(name);
    records::TapeFile(folder_ / name)
        .read_between(
            from, kNever, tape.bytes, [&](ByteView segment) { fail_if(index.add(segment, until)); },
            skips ? bookmark_->writer.files.at(name).length : 0);
  }
}

// An epoch that has given up the checkpoint repeats what was forgotten as final.
void RecordGatherer::recall_for_repeat(uint32_t epoch, ByteView segment) {
  const Instant from = records::read_header(segment).from;
  const std::scoped_lock lock(mutex_);
  if (repeatable_ && from == kStart && forgotten_until_ > kStart && epoch > recalled_for_) {
    // The next coordinator reads them from the hosts.
    if (has_dropped_records_ || has_passed_over_records_) {
      throw std::system_error(ENOSPC, std::generic_category(), "the coordinator has kept no records to compare with");
    }
    recalled_for_ = epoch;
    recalled_blocks_ = {};
    index_tapes(recalled_blocks_, writer_.manifest(), kStart, forgotten_until_);
  }
}

records::SegmentSummary RecordGatherer::take(records::TapeId tape, ByteView segment, Bounds bounds) {
  records::SegmentSummary summary = records::check_segment(segment);
  const std::scoped_lock lock(mutex_);
  reach_ = std::max(reach_, summary.until);
  fail_if(found_blocks_.compare(segment, bounds.binding_until));
  fail_if(recalled_blocks_.compare(segment, bounds.binding_until));
  // In a run that does not repeat, what an epoch recorded is of another history once a later one has a checkpoint.
  if (repeatable_ || tape.epoch >= checkpoints_epoch_) {
    fail_if(blocks_.add(segment, bounds.binding_until));
  }
  if (!shown_.is_in_folder) {
    fail_if(repeatable_ ? endings_.add(tape, segment) : std::nullopt);
    drop_records_unless_room_for(segment.size());
  }
  if (!bounds.is_stored) {
    return summary;
  }
  if (repeatable_ || summary.from < bounds.final_before) {
    store(tape, segment);
  } else {
    withheld_.push_back({tape, summary.from, Bytes(segment.begin(), segment.end())});
  }
  return summary;
}

void RecordGatherer::take_frame(const Reading& reading, const LogFrame& frame, ByteView contents, bool is_strict) {
  if (frame.has_segment()) {
    reading.on_segment(frame.worker, contents);
  } else if (frame.has_sightings()) {
    if (const auto logged = decode_sightings(frame.worker, contents); logged.interval < reading.binding_until) {
      host_files_.add(logged.host, logged.interval, logged.sightings);
      bookmarker_.note(reading.epoch, logged);
    }
  }
  const uint64_t offset = reading.parser.offset();
  if (reading.is_outlined && !has_dropped_records_) {
    const bool is_checked =
        is_strict || (reading.is_tail && (frame.worker != kLedgerFrame || decode_logged_ledger(contents)));
    logs_.add(reading.log.name, offset, frame, contents, is_checked);
  }
  if (reading.is_counted) {
    progress_.add(reading.epoch, reading.log.name, offset + sizeof frame + contents.size(),
                  frame.has_segment() ? std::optional(records::read_header(contents).until) : std::nullopt);
  }
}

void RecordGatherer::reread_start(Reading& reading) try {
  const auto added = in_folder_.find(reading.log.name);
  const uint64_t end = added == in_folder_.end() ? 0 : std::min(added->second.length, reading.log.length);
  if (const uint64_t from = reading.parser.rewind(); from < end) {
    reading.is_tail = true;
    logs_.read(reading.log.name, from, end - from, [&](ByteView chunk) {
      reading.parser.feed(
          chunk, [&](const LogFrame& frame, ByteView contents) { take_frame(reading, frame, contents, false); });
    });
  }
} catch (const records::DamagedRecords&) {
  // The hosts give the rest.
}

void RecordGatherer::read_log(Reading& reading, RemoteFiles& remote, HostId source, bool is_strict,
                              const std::stop_token& stop) {
  const StoredFile& log = reading.log;
  LogParser& parser = reading.parser;
  const auto on_frame = [&](const LogFrame& frame, ByteView contents) {
    take_frame(reading, frame, contents, is_strict);
  };
  const uint64_t from = parser.rewind();
  const auto on_chunk = [&](ByteView chunk) { parser.feed(chunk, on_frame); };
  try {
    if (source != kResultsFolder) {
      remote.read(source, {log.name, from, log.length - from, is_strict ? std::optional(log.checksum) : std::nullopt},
                  on_chunk, stop);
    } else if (logs_.holds(log)) {
      logs_.read(log.name, from, log.length - from, on_chunk);
    }
  } catch (const NetworkError& error) {
    throw OutOfReach(error.what());
  } catch (const records::DamagedRecords&) {
    // Reported below, like a copy that is cut short.
  }
  if (parser.rewind() != log.length) {
    throw LogUnavailable(describe_spoilt_copy(log.name));
  }
}

Gathered RecordGatherer::gather(const Gather& request, RemoteFiles& remote, const std::stop_token& stop) {
  Gathered gathered{request.epoch, request.owner, request.log};
  if (request.from == 0) {
    const std::scoped_lock lock(mutex_);
    origins_.note(request.epoch.number, request.log);
  }
  const auto on_segment = [&](uint32_t worker, ByteView segment) {
    try {
      if (request.epoch_from == kStart) {
        recall_for_repeat(request.epoch.number, segment);
      }
      gathered.segments.push_back({worker, take({request.epoch.number, worker}, segment, {})});
      if (repeatable_ && gathered.segments.back().summary.until == kNever) {
        const std::scoped_lock lock(mutex_);
        fail_if(shown_.is_in_folder ? writer_.compare_ending(request.epoch.number) : std::nullopt);
      }
    } catch (const RepeatedDifferently&) {
      host_files_.await_difference();
      throw;
    }
  };
  Reading reading{.log = request.log,
                  .epoch = request.epoch.number,
                  .parser = {request.log.name, FrameAge::kPresent, request.from},
                  .on_segment = on_segment};
  read_log(reading, remote, request.owner, false, stop);
  return gathered;
}

void RecordGatherer::read_old_log(Reading reading, RemoteFiles& remote, LogSources& sources,
                                  const std::stop_token& stop) {
  const StoredFile& log = reading.log;
  LogParser& parser = reading.parser;
  reread_start(reading);
  if (parser.rewind() == log.length) {
    return;
  }
  // Each copy may be damaged in a different place, so go round for as long as any of them gets further.
  for (WallTime stuck_since = WallClock::now();;) {
    const uint64_t before = parser.rewind();
    bool have_all_answered = true;
    std::vector<HostId> unsound;
    const auto read_from = [&](HostId source, bool is_strict) {
      try {
        if (!is_strict && (source == kResultsFolder ||
                           (!reading.is_tail && is_of_another_log(remote, source, log, reading.epoch, stop)))) {
          return false;
        }
        read_log(reading, remote, source, is_strict, stop);
        return true;
      } catch (const OutOfReach&) {
        sources.note_out_of_reach(source);
        have_all_answered = false;
      } catch (const LogUnavailable&) {
        unsound.push_back(source);
      }
      return false;
    };
    const auto read_from_any = [&](const std::vector<HostId>& hosts, bool is_strict) {
      return std::ranges::any_of(hosts, [&](HostId source) { return read_from(source, is_strict); });
    };
    // What a damaged copy gives cannot be taken back, so none is read while there is a sound one. But a tail is read as
    // a growing log is, since a host could check it only with all that comes before.
    if (read_from_any(sources.in_order(reading.home), !reading.is_tail) ||
        read_from_any(reading.is_tail ? sources.in_order(reading.home) : std::exchange(unsound, {}), reading.is_tail)) {
      return;
    }
    if (parser.rewind() != before) {
      stuck_since = WallClock::now();
    } else if (have_all_answered || !sources.await(stuck_since, stop)) {
      break;
    }
  }
  throw LogUnavailable(describe_lost_file(log.name));
}

std::optional<LogUnavailable> RecordGatherer::read_old_logs(
    const Ledger& ledger, const AddressBook& address_book, LogSources& sources, bool are_outlined,
    const std::function<void(records::TapeId, ByteView, Bounds)>& use, const std::stop_token& stop) {
  std::vector<RemoteFiles> remotes;
  std::generate_n(std::back_inserter(remotes), kLogsAtOnce, [&] { return RemoteFiles(address_book); });
  std::optional<LogUnavailable> lost;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    const FrameAge age = epoch_logs.frames_name_their_log ? FrameAge::kPresent : FrameAge::kAny;
    std::vector<StoredFile> unread = epoch_logs.logs;
    std::erase_if(unread, [&](const StoredFile& log) {
      return ledger.shelf.has_freed(epoch_logs.epoch) || progress_.read_until(log.name) >= log.length;
    });
    in_parallel(unread.size(), remotes.size(), [&](size_t item, size_t thread) {
      const StoredFile& log = unread[item];
      const uint64_t from = progress_.read_until(log.name);
      Bounds bounds = bounds_of(ledger, epoch_logs);
      bounds.is_stored = from == 0 || !has_passed_over_records_;
      const auto on_segment = [&](uint32_t worker, ByteView segment) {
        use({epoch_logs.epoch, worker}, segment, bounds);
      };
      try {
        read_old_log({.log = log,
                      .epoch = epoch_logs.epoch,
                      .parser = {log.name, age, from},
                      .binding_until = bounds.binding_until,
                      .is_outlined = are_outlined && bounds.is_stored,
                      .on_segment = on_segment,
                      .is_tail = from > 0,
                      .home = ledger.home_of(epoch_logs.epoch, log).name,
                      .is_counted = has_begun_reading_},
                     remotes[thread], sources, stop);
      } catch (const LogUnavailable& error) {
        const std::scoped_lock lock(mutex_);
        lost = error;
      }
    });
  }
  return lost;
}

void RecordGatherer::recall_remains(const Ledger& ledger, const AddressBook& address_book, LogSources& sources) {
  const auto remember = [this](records::TapeId, ByteView segment, Bounds bounds) {
    records::check_segment(segment);
    const std::scoped_lock lock(mutex_);
    fail_if(found_blocks_.add(segment, bounds.binding_until));
  };
  read_old_logs(ledger, address_book, sources, false, remember, {});
}

void RecordGatherer::prepare_to_read(const Ledger& ledger) {
  if (const auto conflict = conflict_with(ledger)) {
    throw std::runtime_error(*conflict);
  }
  if (const auto lack = lack_of_freed_records(ledger)) {
    throw std::runtime_error(*lack);
  }
  take_up_bookmark(ledger);
  for (const auto& [id, tape] : found_.tapes) {
    reach_ = std::max(reach_, tape.until);
  }
  note_takeovers(ledger);
  if (repeatable_) {
    index_tapes(found_blocks_, found_, start_of_tail(ledger), std::max(found_.saved_until, ledger.final_until()));
  }
  checkpoints_epoch_ = ledger.checkpoint.epoch.number;
  blocks_.forget_before(forgotten_until_ = ledger.checkpoint.at);
}

void RecordGatherer::catch_up(const Ledger& ledger, const AddressBook& address_book, LogSources& sources,
                              const std::stop_token& stop) {
  if (!std::exchange(has_begun_reading_, true)) {
    prepare_to_read(ledger);
  }
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    if (!epoch_logs.logs.empty()) {
      origins_.note(epoch_logs.epoch, epoch_logs.logs.front());
    }
  }
  const auto lost =
      read_old_logs(ledger, address_book, sources, !ledger.outcome, std::bind_front(&RecordGatherer::take, this), stop);
  if (!follows_) {
    withheld_.clear();
  }
  if (lost) {
    lacks_segments_ = true;
    throw LogUnavailable(*lost);
  }
}

Shown RecordGatherer::publish(const Ledger& ledger) try {
  Shown shown = show(ledger);
  progress_.pass(ledger.checkpoint.at);
  ledger.outcome || !shown.is_in_folder ? bookmarker_.remove() : advance_bookmarks(ledger);
  return shown;
} catch (const std::system_error&) {
  const std::scoped_lock lock(mutex_);
  disk_failure_ = std::current_exception();
  throw;
}

Shown RecordGatherer::show(const Ledger& ledger) {
  settle_host_files(ledger);
  // A ledger that was only guessed from the logs knows of no commit, and no run may be founded on it.
  if (ledger.last_commit && !ledger.outcome && ledger.shown_until > shown().until && shown().is_in_folder) {
    logs_.secure(ledger);
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(withheld_, [&](const Withheld& each) {
    // Not every ledger is published, so a later epoch may have gone on from a checkpoint that was never seen here.
    const auto its = std::ranges::find(ledger.logs_by_epoch, each.tape.epoch, &EpochLogs::epoch);
    const bool is_final = its != ledger.logs_by_epoch.end() && each.from < final_before(ledger, *its);
    if (is_final) {
      store(each.tape, each.segment);
    }
    return is_final || each.tape.epoch < ledger.version.epoch.number;
  });
  blocks_.forget_before(ledger.checkpoint.at);
  found_blocks_.forget_before(ledger.checkpoint.at);
  forgotten_until_ = std::max(forgotten_until_, ledger.checkpoint.at);
  // A ledger from before the checkpoint was given up may be published late.
  if (ledger.checkpoint.epoch.number >= recalled_for_) {
    recalled_blocks_.forget_before(ledger.checkpoint.at);
  }
  note_takeovers(ledger);
  if (!shown_.is_in_folder) {
    drop_records_unless_room_for(0);
    // The user wants the room.
    if (std::exchange(freed_epoch_, ledger.shelf.freed_epoch).value_or(UINT32_MAX) < ledger.shelf.freed_epoch &&
        !has_dropped_records_) {
      drop_records();
    }
    shown_.until = std::max(shown_.until, ledger.shown_until);
    shown_.saved_until = std::max(shown_.saved_until, ledger.saved_until);
    return shown_;
  }
  writer_.note_two_copies_until(ledger.saved_until);
  // The last sync may fail when the manifest shows more already.
  const OnExit keep_up([this] {
    if (!finished_ && writer_.shown_until() > shown_.until) {
      shown_.until = writer_.shown_until();
      shown_.totals = writer_.totals();
      shown_.is_withheld = writer_.withholds_manifest();
    }
  });
  if (!ledger.outcome) {
    // Only an outcome shows the last part of an interval.
    const Instant until = records::start_of(records::interval_of(ledger.shown_until));
    shown_.until = writer_.publish(lacks_segments_ ? writer_.whole_until(until) : ledger.shown_until);
    if (ledger.last_commit && !lacks_segments_ && shown_.until < std::min(until, writer_.manifest().run_end)) {
      throw std::runtime_error(
          fmt::format("{} lacks records from {} on, which the hosts have saved; `simclock resume` reads them again",
                      folder_.string(), scenario::format_duration(shown_.until.time_since_epoch())));
    }
  } else if (!finished_) {
    writer_.finish(ledger.outcome->end, file_source_(ledger));
    finished_ = true;
    shown_.until = ledger.outcome->end;
    logs_.remove_all();
  }
  writer_.publish_copies();
  // Disks that were rolled back may be behind what the folder knows to have been saved.
  shown_.saved_until = std::min(writer_.manifest().on_two_hosts_until, shown_.until);
  shown_.run_end = writer_.manifest().run_end;
  shown_.totals = writer_.totals();
  shown_.missing_files = writer_.missing_files();
  shown_.is_withheld = writer_.withholds_manifest();
  return shown_;
}

void RecordGatherer::write_off_what_is_lost() {
  const std::scoped_lock lock(mutex_);
  writer_.write_off_what_is_lost();
}

Shown RecordGatherer::publish_all_that_is_whole() {
  Ledger ledger;
  if (const std::scoped_lock lock(mutex_); const auto end = writer_.end_of_all_guests()) {
    ledger.outcome = Outcome{*end};
  } else {
    ledger.shown_until = writer_.whole_until(kNever);
  }
  return publish(ledger);
}

void RecordGatherer::close() {
  const std::scoped_lock lock(mutex_);
  writer_.close();
  if (disk_failure_) {
    std::rethrow_exception(disk_failure_);
  }
}

void RecordGatherer::add_unsaved_calls(GuestId guest, const std::vector<engine::TracedCall>& calls) {
  const Instant shown_until = shown().until;
  std::string text;
  for (const engine::TracedCall& call : calls) {
    text += call.at >= shown_until ? call.text : "";
  }
  if (!text.empty()) {
    const auto path = records::guest_folder(folder_, scenario_.guests.at(guest).name) /
                      records::name_of(guest::OutputStream::kStrace);
    detach_from_hard_links(path);
    FileDescriptor::open(path, O_WRONLY | O_CREAT | O_APPEND)
        .write_all(as_view("--- the guest is stuck; its last calls, which are not saved, follow ---\n" + text));
  }
}

Shown RecordGatherer::shown() {
  const std::scoped_lock lock(mutex_);
  return shown_;
}

}  // namespace simclock::cluster
