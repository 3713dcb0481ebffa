#include "records/store/results_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "base/anchored.h"
#include "base/deferred_signals.h"
#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/folders.h"
#include "base/on_exit.h"
#include "base/serialize.h"
#include "records/store/file_choice.h"
#include "records/store/folder_tree.h"
#include "records/store/guest_output.h"
#include "records/store/known_fates.h"
#include "records/store/live_copy.h"
#include "records/store/run_description.h"
#include "records/store/tally.h"
#include "records/store/tape_deck.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> guest_names(const scenario::Scenario& scenario) {
  std::vector<std::string> names;
  for (const auto& guest : scenario.guests) {
    names.push_back(guest.name);
  }
  return names;
}

// If it is missing or damaged, the hosts will say what is saved.
std::optional<RecordsManifest> manifest_before(const fs::path& folder) {
  try {
    return read_manifest(folder);
  } catch (const DamagedRecords&) {
    return std::nullopt;
  }
}

bool has_entry(const fs::path& root, const std::string& path) try {
  FolderCursor cursor(root);
  return cursor.locate(path).status().has_value();
} catch (const std::system_error&) {
  return false;
}

fs::path write_beside(const fs::path& manifest, ByteView text) {
  fs::path next = manifest.string() + ".next";
  unlink(anchored::Path(next).c_str());  // It may be a hard link of another folder's manifest.
  FileDescriptor::open(next, O_WRONLY | O_CREAT | O_TRUNC).write_all(text);
  return next;
}

}  // namespace

template <class Archive>
void serialize(Archive& archive, SegmentHeader& header) {
  archive(cereal::binary_data(&header, sizeof header));
}

struct ResultsWriter::State final : RecordVisitor {
  struct Tape {
    std::optional<SegmentHeader> last;
    std::map<uint64_t, Bytes> early;  // By sequence number: segments that came before their turn.
    Instant run_end = kNever;
    FileStart written;

    [[nodiscard]] uint64_t held() const { return last ? last->sequence + 1 : 0; }
    SIMCLOCK_FIELDS(last, run_end, written)
  };

  struct Marked {
    std::map<TapeId, Tape> tapes;
    std::map<TapeId, TapeInfo> infos;
    std::map<TapeId, uint64_t> unread_from;
    int64_t lag = 0;
    int64_t first_unread = 0;
    Tally tally{0};
    SIMCLOCK_FIELDS(tapes, infos, unread_from, lag, first_unread, tally)
  };

  State(const fs::path& results, const scenario::Scenario& scenario)
      : held(results),
        guests(guest_names(scenario)),
        keeps(keeps_of(scenario)),
        deck(results, guests.size(), {.outputs = true}),
        outputs(results, guests),
        tally(guests.size()),
        is_traced(scenario.trace != scenario::TraceLevel::kOff) {}

  [[nodiscard]] const fs::path& folder() const { return held.path(); }
  [[nodiscard]] fs::path path_of(TapeId id) const { return records_folder(folder()) / id.file_name(); }

  [[nodiscard]] bool has_tapes_between(uint64_t first_epoch, uint64_t end_epoch) const {
    return manifest.tapes.lower_bound({first_epoch, 0}) != manifest.tapes.lower_bound({end_epoch, 0});
  }

  // Enters a tape's next segment in the manifest, once it is checked and `store` has put it at the offset given.
  template <class Store>
  void admit(TapeId id, ByteView bytes, Store store) {
    SegmentFile file(bytes);
    const SegmentHeader& header = file.header();
    const SegmentDirectory directory = read_directory(file);
    std::optional<SegmentHeader>& last = tapes[id].last;
    if (last) {
      require_succession(*last, header);
    }
    require(last || header.sequence == 0, "a tape does not start with its first segment");
    require(std::ranges::all_of(directory.guests, [&](GuestId guest) { return guest < guests.size(); }),
            "a segment belongs to another run");
    store(last ? manifest.tapes.at(id).bytes : 0);

    manifest.tapes[id].extend(file, directory.guests);
    manifest.lag = std::max(manifest.lag, header.lag);
    tapes[id].run_end = directory.run_end;
    tapes[id].written.add(bytes);
    last = header;
  }

  void append(TapeId id, ByteView bytes) {
    admit(id, bytes, [&](uint64_t offset) {
      detach_from_hard_links(path_of(id));
      // Not O_APPEND: a write that failed may have left part of a segment.
      const auto file = FileDescriptor::open(path_of(id), O_WRONLY | O_CREAT);
      file.seek(offset);
      file.write_all(bytes);
      unsynced.insert(path_of(id));
      // Starts the write to disk, so that little is left for sync.
      sync_file_range(file.get(), static_cast<off_t>(offset), 0, SYNC_FILE_RANGE_WRITE);
    });
  }

  // Takes an existing tape up to its first damage. The rest stays in the file until it is added again, since it may be
  // the last copy.
  void adopt(TapeId id) {
    const TapeFile tape(path_of(id));
    const uint64_t size = fs::file_size(path_of(id));
    uint64_t offset = tapes.contains(id) ? tapes.at(id).written.length : 0;
    try {
      for (Bytes bytes; offset < size; offset += bytes.size()) {
        tape.read_segment(offset, bytes);
        admit(id, bytes, [](uint64_t) {});
      }
    } catch (const DamagedRecords&) {
      return;
    }
  }

  void go_on_from(const WriterMark& mark) {
    auto marked = decode<Marked>(mark.state);
    tapes = std::move(marked.tapes);
    manifest.tapes = std::move(marked.infos);
    manifest.lag = marked.lag;
    first_unread = marked.first_unread;
    tally = std::move(marked.tally);
    outputs.go_on_from(mark.files);
    deck.follow(manifest);
    for (auto reader = deck.tapes().begin(); const auto& [id, info] : manifest.tapes) {
      (*reader++)->start_at(marked.unread_from[id]);
    }
  }

  [[nodiscard]] RecordsManifest manifest_showing(Instant saved_until) const {
    RecordsManifest then = manifest;
    then.saved_until = start_of(std::max(manifest.end_interval(), interval_of(saved_until)));
    return then;
  }

  // For each guest, how far its records would go if that much were shown.
  [[nodiscard]] std::vector<Instant> covered_until(Instant saved_until) const {
    return share_out(manifest_showing(saved_until), guests.size()).covered_until;
  }

  [[nodiscard]] bool lacks_part_of(const RecordsManifest& earlier) const {
    return std::ranges::any_of(earlier.tapes, [this](const auto& tape) {
      const auto found = manifest.tapes.find(tape.first);
      return found == manifest.tapes.end() || found->second.bytes < tape.second.bytes;
    });
  }

  // How much readers show of that manifest, or would if the tapes were sound.
  [[nodiscard]] Instant promised_by(const RecordsManifest& earlier) const try {
    return was_copied_live(folder(), earlier) ? fit_to_tapes(folder(), earlier, guests.size(), is_traced).saved_until
                                              : earlier.saved_until;
  } catch (const DamagedRecords&) {
    return earlier.saved_until;
  }

  // By epoch, for those in which every guest reached it.
  [[nodiscard]] std::map<uint64_t, Instant> ends() const {
    std::map<uint64_t, size_t> finished;
    std::map<uint64_t, Instant> found;
    for (const auto& [id, info] : manifest.tapes) {
      if (info.until == kNever && (finished[id.epoch] += info.guests.size()) == guests.size()) {
        found[id.epoch] = tapes.at(id).run_end;
      }
    }
    return found;
  }

  // Moves the manifest on, and returns how much it will show.
  Instant advance(Instant saved_until) {
    for (const Instant covered : covered_until(saved_until)) {
      saved_until = std::min(saved_until, covered);
    }
    manifest.saved_until = start_of(std::max(manifest.end_interval(), interval_of(saved_until)));
    manifest.run_end = final_end;
    for (const auto& [id, tape] : tapes) {
      if (tape.run_end < manifest.abandoned_from(id.epoch)) {
        manifest.run_end = std::min(manifest.run_end, tape.run_end);
      }
    }
    deck.follow(manifest);
    return std::min(std::max({saved_until, manifest.saved_until, shown_until}), manifest.run_end);
  }

  void write_output() {
    tally.land_before(manifest.limit());
    const int64_t first = std::exchange(first_unread, manifest.end_interval());
    for (auto info = manifest.tapes.begin(); TapeReader * tape : deck.tapes()) {
      tape->read(first, first_unread, *this);
      unread_from[info++->first] = tape->offset();
    }
    outputs.flush();
    if (manifest.saved_until >= once_shown_until) {
      outputs.cut_strays(manifest.saved_until == kNever);
    }
  }

  // Whatever needs room on the disk takes it before anything shows, so that guests/ and the manifest move on together.
  // After a power loss the manifest names only records that are there.
  void show(Instant saved_until, const FileSupply* with_files = nullptr) {
    if (failure) {
      std::rethrow_exception(failure);
    }
    try {
      const Instant until = advance(saved_until);
      if (manifest.saved_until < promised_until) {
        return show_without_manifest(until);
      }
      const bool durably = manifest.saved_until > kStart;
      write_manifest(folder(), manifest, [&](const fs::path& path, ByteView text) {
        const fs::path next = write_beside(path, text);
        if (durably) {
          unsynced.insert({next, records_folder(folder())});
          sync_all({unsynced.begin(), unsynced.end()});
          unsynced.clear();
        }
        std::optional<DeferredSignals> until_tidy;
        if (with_files != nullptr) {
          until_tidy.emplace();
        }
        const OnExit tidy([&] {
          if (with_files != nullptr) {
            clear_asides();
          }
        });
        if (with_files != nullptr) {
          unpack_what_fits(*with_files);
        }
        write_output();
        if (with_files != nullptr) {
          put_files_in_place();
        }
        anchored::rename(next, manifest_path(folder()));
      });
      shown_until = until;
      has_news_of_copies = is_withholding = false;
      totals = tally.totals(manifest.has_ended());
      if (durably) {
        sync_path(records_folder(folder()));
      }
    } catch (const std::exception&) {
      failure = std::current_exception();
      throw;
    }
  }

  void show_without_manifest(Instant until) {
    is_withholding = true;
    write_output();
    shown_until = until;
    totals = tally.totals(manifest.has_ended());
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override { outputs.append(guest, output); }
  void block(GuestId guest, int64_t interval, const Block& block) override {
    tally.add(guest, interval, block, manifest.limit());
  }

  [[nodiscard]] fs::path aside(GuestId guest) const { return guest_folder(folder(), guests[guest]) / "files.next"; }

  void clear_asides() const {
    for_each_of_many(guests.size(), [this](GuestId guest) {
      try {
        remove_tree(aside(guest));
      } catch (const std::runtime_error&) {
        return;  // It only takes up room.
      }
    });
  }

  // Aside at first, so that a full disk leaves no guest with half its files, and takes none that it had.
  void unpack_aside(const FileSupply& supply, bool trusts_ids) {
    for_each_of_many(guests.size(), [this](GuestId guest) {
      remove_tree(aside(guest));
      anchored::create_directories(aside(guest));
    });
    FileUnpacker unpacker(std::bind_front(&State::aside, this), supply);
    const auto add = [&](const LeftFile& file) {
      trusts_ids&& is_in_place(aside(file.guest).replace_extension(), file) ? void() : unpacker.add(file);
    };
    FileChoice(folder(), manifest, keeps).replay_copied(add, std::bind_front(&FileUnpacker::add_contents, &unpacker));
    missing_files.clear();
    std::map<std::pair<GuestId, std::string>, std::string> unreplaced;
    for (const auto& [guest, path, why] : unpacker.finish()) {
      // One from an earlier time stays.
      if (has_entry(aside(guest).replace_extension(), path)) {
        unreplaced[{guest, path}] = why;
      } else {
        missing_files.push_back(fmt::format("guests/{}/files/{} could not be written: {}", guests[guest], path, why));
      }
    }
    unreplaced.empty() ? void() : note_changed_files(unreplaced);
  }

  // Of those that could not be fetched again, each with the reason.
  void note_changed_files(const std::map<std::pair<GuestId, std::string>, std::string>& unreplaced) {
    const auto check = [&](const LeftFile& file) {
      const bool is_fetched =
          file.contents == LeftFile::Contents::kOnHosts || file.contents == LeftFile::Contents::kAsSent;
      const auto found = unreplaced.find({file.guest, file.path});
      if (is_fetched && found != unreplaced.end() && !is_in_place(aside(file.guest).replace_extension(), file)) {
        missing_files.push_back(fmt::format("guests/{}/files/{} has changed, and could not be written again: {}",
                                            guests[file.guest], file.path, found->second));
      }
    };
    FileChoice(folder(), manifest, keeps).replay_copied(check, [](const LeftFile&, uint64_t, ByteView) {});
  }

  // Files from an earlier time are compared byte by byte if there is room for all of them twice, and else by their ids.
  void unpack_what_fits(const FileSupply& supply) {
    for (const bool trusts_ids : {false, true}) {
      try {
        return unpack_aside(supply, trusts_ids);
      } catch (const std::system_error& error) {
        if (!is_lack_of_room(error)) {
          throw;
        }
        if (trusts_ids) {
          throw std::system_error(error.code(), "cannot copy the guests' files into " + (folder() / "guests").string());
        }
      }
    }
  }

  // A file from an earlier time gives way only if it is wrong, and only to one that is on disk.
  void put_files_in_place() const {
    std::vector<fs::path> replacements;
    std::mutex mutex;
    for_each_of_many(guests.size(), [&](GuestId guest) {
      if (const fs::path files = aside(guest).replace_extension();
          !fs::is_directory(fs::symlink_status(anchored::Path(files).get()))) {
        anchored::remove(files);
        anchored::rename(aside(guest), files);
      } else {
        const std::scoped_lock lock(mutex);
        replacements.push_back(aside(guest));
      }
    });
    sync_trees(replacements);
    for (const fs::path& replacement : replacements) {
      merge_tree(replacement, fs::path(replacement).replace_extension());
    }
  }

  HeldFolder held;
  std::vector<std::string> guests;
  std::vector<scenario::Keep> keeps;
  RecordsManifest manifest;
  std::map<TapeId, Tape> tapes;
  TapeDeck deck;
  OutputAppender outputs;
  Tally tally;
  bool is_traced;
  bool has_news_of_copies = false;
  int64_t first_unread = 0;
  std::map<TapeId, uint64_t> unread_from;
  Instant shown_until;
  Instant final_end = kNever;  // The run's, once it has been shown or the run has an outcome.
  Instant once_shown_until;    // By an earlier writer; kNever if that is not known.
  Instant promised_until;      // No manifest may show less.
  bool is_withholding = false;
  Totals totals;
  std::vector<std::string> missing_files;
  std::set<fs::path> unsynced;  // Of what a manifest rests on.
  std::exception_ptr failure;
};

ResultsWriter::ResultsWriter(const fs::path& folder, const scenario::Scenario& scenario, const WriterMark* mark) {
  anchored::create_directories(folder);
  // A guest may print or leave any secret that it was sent, has read from its host or has made.
  anchored::create_private_directory(records_folder(folder));
  anchored::create_private_directory(folder / "guests");
  state_ = std::make_unique<State>(folder, scenario);
  describe_run(folder, scenario, state_->manifest);
  state_->unsynced.insert(folder);
  if (mark != nullptr) {
    state_->go_on_from(*mark);
  }
  bool has_tapes = false;
  for (const auto& entry : fs::directory_iterator(records_folder(folder))) {
    if (const auto id = TapeId::from_file_name(entry.path().filename())) {
      state_->adopt(*id);
      has_tapes = true;
    }
    if (entry.path().extension() == ".tape" || entry.path().extension() == ".json") {
      state_->unsynced.insert(entry.path());
    }
  }
  const std::optional<RecordsManifest> found = manifest_before(folder);
  const RecordsManifest before = found.value_or(RecordsManifest{});
  require(mark == nullptr || (found && before.end_interval() >= state_->first_unread && !state_->lacks_part_of(before)),
          "the records do not go on from their mark");
  state_->once_shown_until = found ? before.saved_until : kNever;
  state_->final_end = before.has_ended() ? before.run_end : kNever;
  state_->manifest.on_two_hosts_until = before.on_two_hosts_until;
  state_->manifest.tracks_copies = before.tracks_copies;
  state_->manifest.takeovers = before.takeovers;
  // The number of an epoch that left no trace may be used again.
  std::erase_if(state_->manifest.takeovers, [&](const auto& takeover) {
    return takeover.second >= before.saved_until && !state_->has_tapes_between(takeover.first, takeover.first + 1);
  });
  const bool lacks_part = state_->lacks_part_of(before);
  const Instant until = lacks_part ? whole_until(before.saved_until) : before.saved_until;
  state_->promised_until = lacks_part ? state_->promised_by(before) : kStart;
  const Instant whole = state_->advance(until);
  state_->manifest.complete = before.complete && state_->manifest.saved_until == kNever;
  // Only the hosts can say what a lost manifest showed.
  found || !has_tapes ? state_->show(until) : state_->show_without_manifest(whole);
}

ResultsWriter& ResultsWriter::operator=(ResultsWriter&&) noexcept = default;
ResultsWriter::~ResultsWriter() = default;

WriterMark ResultsWriter::mark() const {
  const State& state = *state_;
  WriterMark mark{encode(State::Marked{state.tapes, state.manifest.tapes, state.unread_from, state.manifest.lag,
                                       state.first_unread, state.tally}),
                  state.outputs.written()};
  for (const auto& [id, info] : state.manifest.tapes) {
    mark.files[records_folder({}) / id.file_name()] = state.tapes.at(id).written;
  }
  return mark;
}

void ResultsWriter::add(TapeId tape, ByteView segment_file) {
  State::Tape& known = state_->tapes[tape];
  const uint64_t sequence = read_header(segment_file).sequence;
  if (sequence > known.held()) {
    SegmentFile checked(segment_file);
    known.early.try_emplace(sequence, segment_file.begin(), segment_file.end());
  } else if (sequence == known.held()) {
    state_->append(tape, segment_file);
    while (const auto next = known.early.extract(known.held())) {
      state_->append(tape, next.mapped());
    }
  }
}

uint64_t ResultsWriter::segments_held(TapeId tape) const {
  const auto found = state_->tapes.find(tape);
  return found == state_->tapes.end() ? 0 : found->second.held();
}

void ResultsWriter::note_takeovers(const std::map<uint64_t, Instant>& takeovers, Instant final_until) {
  RecordsManifest& manifest = state_->manifest;
  // An epoch that is no part of this history must not cut short one that is.
  for (auto& [epoch, at] : manifest.takeovers) {
    if (const auto next = takeovers.upper_bound(epoch); !takeovers.contains(epoch)) {
      at = std::max(at, next == takeovers.end() ? final_until : next->second);
    }
  }
  for (const auto& [epoch, at] : takeovers) {
    if (at < kNever && state_->has_tapes_between(0, epoch)) {
      manifest.takeovers.try_emplace(epoch, std::max(at, manifest.saved_until));
    }
  }
}

void ResultsWriter::note_two_copies_until(Instant until) {
  RecordsManifest& manifest = state_->manifest;
  state_->has_news_of_copies |= until > manifest.on_two_hosts_until;
  manifest.on_two_hosts_until = std::max(manifest.on_two_hosts_until, until);
  manifest.tracks_copies = true;
}

void ResultsWriter::publish_copies() {
  if (!state_->has_news_of_copies || state_->is_withholding) {
    return;
  }
  RecordsManifest last = read_manifest(state_->folder());
  last.on_two_hosts_until = state_->manifest.on_two_hosts_until;
  write_manifest(state_->folder(), last, [](const fs::path& path, ByteView text) {
    const fs::path next = write_beside(path, text);
    sync_all({next});
    anchored::rename(next, path);
  });
  sync_path(records_folder(state_->folder()));
  state_->has_news_of_copies = false;
}

std::optional<Divergence> ResultsWriter::compare_ending(uint64_t epoch) const {
  const std::map<uint64_t, Instant> ends = state_->ends();
  if (!ends.contains(epoch) || ends.begin()->first == epoch) {
    return std::nullopt;
  }
  const auto ending_of = [&](uint64_t its) {
    return Ending{ends.at(its), sum_files(state_->folder(), state_->manifest, state_->guests.size(), its)};
  };
  return ending_of(ends.begin()->first).compare(ending_of(epoch));
}

std::optional<Instant> ResultsWriter::end_of_all_guests() const {
  const std::map<uint64_t, Instant> ends = state_->ends();
  const auto is_whole = [](Instant covered) { return covered == kNever; };
  return !ends.empty() && std::ranges::all_of(state_->covered_until(kNever), is_whole)
             ? std::optional(ends.begin()->second)
             : std::nullopt;
}

bool ResultsWriter::has_records_until(Instant until) const {
  return std::ranges::all_of(state_->covered_until(until), [&](Instant covered) { return covered >= until; });
}

bool ResultsWriter::withholds_manifest() const { return state_->is_withholding; }

void ResultsWriter::write_off_what_is_lost() { state_->promised_until = kStart; }

Instant ResultsWriter::whole_until(Instant saved_until) const {
  // With no trace, nothing that is shown rests on later records.
  if (!state_->is_traced) {
    return saved_until;
  }
  return std::min(saved_until,
                  fates_known_until(state_->folder(), state_->manifest_showing(saved_until), state_->guests.size()));
}

Instant ResultsWriter::publish(Instant saved_until) {
  if (state_->failure || state_->is_withholding || saved_until > state_->shown_until) {
    state_->show(saved_until);
  }
  return state_->shown_until;
}

void ResultsWriter::finish(Instant end, const FileSupply& supply) {
  const std::vector<Instant> covered_until = state_->covered_until(kNever);
  for (GuestId guest = 0; guest < state_->guests.size(); ++guest) {
    if (const Instant covered = covered_until[guest]; covered != kNever) {
      throw DamagedRecords(fmt::format("the records of {} stop at {} ns", state_->guests[guest], to_ns(covered)));
    }
  }
  state_->final_end = std::min(state_->final_end, end);
  state_->manifest.complete = true;
  state_->show(kNever, &supply);
}

void ResultsWriter::note_failed_sync(std::exception_ptr failure) { state_->failure = std::move(failure); }

void ResultsWriter::close() {
  // One sync of the file system also waits for everyone else's data, but that is quicker than one for each of so many.
  constexpr size_t kMostGuestsSyncedSingly = 10'000;
  if (state_->guests.size() > kMostGuestsSyncedSingly) {
    check_call(syncfs(FileDescriptor::open(state_->folder(), O_RDONLY).get()),
               "cannot sync " + state_->folder().string());
    return;
  }
  sync_trees({records_folder(state_->folder()), state_->folder() / "guests"});
  sync_path(state_->folder());
}

const RecordsManifest& ResultsWriter::manifest() const { return state_->manifest; }

Instant ResultsWriter::shown_until() const { return state_->shown_until; }

const std::vector<std::string>& ResultsWriter::missing_files() const { return state_->missing_files; }

Totals ResultsWriter::totals() const { return state_->totals; }

}  // namespace simclock::records
