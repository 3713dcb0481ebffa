#include "cluster/coordinator/record_gatherer.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/protocol/election.h"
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

struct OutOfReach : LogUnavailable {
  using LogUnavailable::LogUnavailable;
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

}  // namespace

RecordGatherer::RecordGatherer(const std::filesystem::path& folder, const scenario::Scenario& scenario,
                               OtherRuns others)
    : folder_(folder),
      scenario_(scenario),
      repeatable_(is_repeatable(scenario)),
      writer_(folder, scenario),
      found_(writer_.manifest()),
      origins_(folder),
      logs_(folder, repeatable_),
      blocks_(scenario),
      host_files_(std::move(others)),
      shown_{.until = writer_.shown_until(), .saved_until = found_.on_two_hosts_until, .totals = writer_.totals()} {}

std::optional<std::string> RecordGatherer::conflict_with(const Ledger& ledger) const {
  for (const auto& [id, tape] : found_.tapes) {
    const auto epoch_logs = std::ranges::find(ledger.logs_by_epoch, id.epoch, &EpochLogs::epoch);
    const bool is_listed = epoch_logs != ledger.logs_by_epoch.end() && !epoch_logs->logs.empty();
    const bool is_another = is_listed && !origins_.agree_with(epoch_logs->epoch, epoch_logs->logs.front());
    // What the hosts lack of a run that repeats can be recorded again.
    const Instant common_until = is_listed && !is_another ? final_before(ledger, *epoch_logs) : tape.from;
    if (is_another || (!repeatable_ && tape.until > common_until)) {
      return fmt::format(
          "the run has two histories: from {} on, {} has records that the hosts which answer did not go on from. Bring "
          "back the hosts that have them, or name a new folder, with --run and either --cluster or a copy of agents/",
          scenario::format_duration(common_until.time_since_epoch()), folder_.string());
    }
  }
  return std::nullopt;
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

RecordGatherer::Bounds RecordGatherer::bounds_of(const Ledger& ledger, const EpochLogs& epoch_logs) {
  Instant binding_until = ledger.final_until();
  for (const EpochLogs& later : ledger.logs_by_epoch) {
    binding_until = std::min(binding_until, later.epoch > epoch_logs.epoch ? later.takes_over_at : kNever);
  }
  return {final_before(ledger, epoch_logs), binding_until};
}

void RecordGatherer::note_takeovers(const Ledger& ledger) {
  std::map<uint64_t, Instant> takeovers;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    takeovers[epoch_logs.epoch] = epoch_logs.takes_over_at;
  }
  writer_.note_takeovers(takeovers, ledger.final_until());
}

void RecordGatherer::remember_repeatable_tail(const Ledger& ledger) {
  const auto unseen = std::ranges::find_if(ledger.logs_by_epoch, [this](const EpochLogs& epoch_logs) {
    return std::ranges::none_of(found_.tapes, [&](const auto& tape) { return tape.first.epoch == epoch_logs.epoch; });
  });
  const Instant from = unseen == ledger.logs_by_epoch.end() ? ledger.checkpoint.at : unseen->from;
  index_tapes(found_blocks_, found_, from, std::max(found_.saved_until, ledger.final_until()));
}

void RecordGatherer::index_tapes(records::BlockIndex& index, const records::RecordsManifest& manifest, Instant from,
                                 Instant final_until) const {
  for (const auto& [id, tape] : manifest.tapes) {
    const Instant until = std::min(writer_.manifest().abandoned_from(id.epoch), final_until);
    records::TapeFile(records::records_folder(folder_) / id.file_name())
        .read_between(from, kNever, tape.bytes, [&](ByteView segment) { fail_if(index.add(segment, until)); });
  }
}

// An epoch that has given up the checkpoint repeats what was forgotten as final.
void RecordGatherer::recall_for_repeat(uint32_t epoch, ByteView segment) {
  const Instant from = records::read_header(segment).from;
  const std::scoped_lock lock(mutex_);
  if (repeatable_ && from == kStart && forgotten_until_ > kStart && epoch > recalled_for_) {
    recalled_for_ = epoch;
    recalled_blocks_ = {};
    index_tapes(recalled_blocks_, writer_.manifest(), kStart, forgotten_until_);
  }
}

records::SegmentSummary RecordGatherer::take(records::TapeId tape, ByteView segment, Bounds bounds) {
  records::SegmentSummary summary = records::check_segment(segment);
  const std::scoped_lock lock(mutex_);
  fail_if(found_blocks_.compare(segment, bounds.binding_until));
  fail_if(recalled_blocks_.compare(segment, bounds.binding_until));
  // In a run that does not repeat, what an epoch recorded is of another history once a later one has a checkpoint.
  if (repeatable_ || tape.epoch >= checkpoints_epoch_) {
    fail_if(blocks_.add(segment, bounds.binding_until));
  }
  if (repeatable_ || summary.from < bounds.final_before) {
    writer_.add(tape, segment);
  } else {
    withheld_.push_back({tape, summary.from, Bytes(segment.begin(), segment.end())});
  }
  return summary;
}

void RecordGatherer::read_log(Reading& reading, RemoteFiles& remote, HostId source, bool is_strict,
                              const std::stop_token& stop) {
  const StoredFile& log = reading.log;
  LogParser& parser = reading.parser;
  const auto on_frame = [&](const LogFrame& frame, ByteView contents) {
    if (frame.has_segment()) {
      reading.on_segment(frame.worker, contents);
    } else if (frame.has_sightings()) {
      if (const auto logged = decode_sightings(frame.worker, contents); logged.interval < reading.binding_until) {
        host_files_.add(logged.host, logged.interval, logged.sightings);
      }
    }
    if (reading.is_outlined) {
      logs_.add(log.name, parser.offset(), frame, contents, is_strict);
    }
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
      recall_for_repeat(request.epoch.number, segment);
      gathered.segments.push_back({worker, take({request.epoch.number, worker}, segment, {})});
      if (repeatable_ && gathered.segments.back().summary.until == kNever) {
        const std::scoped_lock lock(mutex_);
        fail_if(writer_.compare_ending(request.epoch.number));
      }
    } catch (const RepeatedDifferently&) {
      host_files_.await_difference();
      throw;
    }
  };
  Reading reading{
      .log = request.log, .parser = {request.log.name, FrameAge::kPresent, request.from}, .on_segment = on_segment};
  read_log(reading, remote, request.owner, false, stop);
  return gathered;
}

void RecordGatherer::read_old_log(Reading reading, uint32_t epoch, RemoteFiles& remote, LogSources& sources,
                                  const std::stop_token& stop) {
  const StoredFile& log = reading.log;
  LogParser& parser = reading.parser;
  // Each copy may be damaged in a different place, so go round for as long as any of them gets further.
  for (WallTime stuck_since = WallClock::now();;) {
    const uint64_t before = parser.rewind();
    bool have_all_answered = true;
    std::vector<HostId> unsound;
    const auto read_from = [&](HostId source, bool is_strict) {
      try {
        if (!is_strict && (source == kResultsFolder || is_of_another_log(remote, source, log, epoch, stop))) {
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
    // What a damaged copy gives cannot be taken back, so none is read while there is a sound one.
    if (std::ranges::any_of(sources.in_order(), [&](HostId source) { return read_from(source, true); }) ||
        std::ranges::any_of(std::exchange(unsound, {}), [&](HostId source) { return read_from(source, false); })) {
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
    const Bounds bounds = bounds_of(ledger, epoch_logs);
    const FrameAge age = epoch_logs.frames_name_their_log ? FrameAge::kPresent : FrameAge::kAny;
    const auto on_segment = [&](uint32_t worker, ByteView segment) {
      use({epoch_logs.epoch, worker}, segment, bounds);
    };
    in_parallel(epoch_logs.logs.size(), remotes.size(), [&](size_t item, size_t thread) {
      const StoredFile& log = epoch_logs.logs[item];
      try {
        read_old_log({log, {log.name, age}, bounds.binding_until, are_outlined, on_segment}, epoch_logs.epoch,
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

void RecordGatherer::catch_up(const Ledger& ledger, const AddressBook& address_book, LogSources& sources,
                              const std::stop_token& stop) {
  if (const auto conflict = conflict_with(ledger)) {
    throw std::runtime_error(*conflict);
  }
  note_takeovers(ledger);
  if (repeatable_) {
    remember_repeatable_tail(ledger);
  }
  checkpoints_epoch_ = ledger.checkpoint.epoch.number;
  blocks_.forget_before(forgotten_until_ = ledger.checkpoint.at);
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    if (!epoch_logs.logs.empty()) {
      origins_.note(epoch_logs.epoch, epoch_logs.logs.front());
    }
  }
  const auto lost =
      read_old_logs(ledger, address_book, sources, !ledger.outcome, std::bind_front(&RecordGatherer::take, this), stop);
  withheld_.clear();
  if (lost) {
    lacks_segments_ = true;
    throw LogUnavailable(*lost);
  }
}

Shown RecordGatherer::publish(const Ledger& ledger) {
  settle_host_files(ledger);
  // A ledger that was only guessed from the logs knows of no commit, and no run may be founded on it.
  if (ledger.last_commit && !ledger.outcome && ledger.shown_until > shown().until) {
    logs_.secure(ledger);
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(withheld_, [&](const Withheld& each) {
    const bool is_final = each.tape.epoch == ledger.checkpoint.epoch.number && each.from < ledger.checkpoint.at;
    if (is_final) {
      writer_.add(each.tape, each.segment);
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
  writer_.note_two_copies_until(ledger.saved_until);
  // The last sync may fail when the manifest shows more already.
  const OnExit keep_up([this] {
    if (!finished_ && writer_.shown_until() > shown_.until) {
      shown_.until = writer_.shown_until();
      shown_.totals = writer_.totals();
    }
  });
  if (!ledger.outcome) {
    // Only an outcome shows the last part of an interval.
    const Instant until = records::start_of(records::interval_of(ledger.shown_until));
    shown_.until = writer_.publish(lacks_segments_ ? writer_.whole_until(until) : ledger.shown_until);
  } else if (!finished_) {
    writer_.finish(ledger.outcome->end, copy_sent_);
    finished_ = true;
    shown_.until = ledger.outcome->end;
    logs_.remove_all();
  }
  // Disks that were rolled back may be behind what the folder knows to have been saved.
  shown_.saved_until = std::min(writer_.manifest().on_two_hosts_until, shown_.until);
  shown_.run_end = writer_.manifest().run_end;
  shown_.totals = writer_.totals();
  shown_.missing_files = writer_.missing_files();
  return shown_;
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
