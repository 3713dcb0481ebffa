#include "records/store/results_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "records/store/guest_files.h"
#include "records/store/guest_output.h"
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

// If it is damaged, the hosts will say what is saved.
RecordsManifest manifest_before(const fs::path& folder) {
  try {
    return fs::exists(manifest_path(folder)) ? read_manifest(folder) : RecordsManifest{};
  } catch (const DamagedRecords&) {
    return {};
  }
}

void sync_all(const std::vector<fs::path>& paths) {
  // Syncs that wait together share one flush of the disk.
  constexpr size_t kSyncsAtOnce = 32;
  if (paths.size() > kSyncsAtOnce) {
    // Then one commit of the file system's journal serves them all.
    for (const fs::path& path : paths) {
      sync_file_range(FileDescriptor::open(path, O_RDONLY).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
  }
  in_parallel(paths.size(), kSyncsAtOnce, [&](size_t item, size_t) { sync_path(paths[item]); });
}

}  // namespace

struct ResultsWriter::State final : RecordVisitor {
  struct Tape {
    std::optional<SegmentHeader> last;
    std::map<uint64_t, Bytes> early;  // By sequence number: segments that came before their turn.

    [[nodiscard]] uint64_t held() const { return last ? last->sequence + 1 : 0; }
  };

  State(const fs::path& results, const scenario::Scenario& scenario)
      : folder(results),
        guests(guest_names(scenario)),
        deck(results, guests.size(), {.outputs = true}),
        outputs(results, guests),
        tally(guests.size()) {}

  [[nodiscard]] fs::path path_of(TapeId id) const { return records_folder(folder) / id.file_name(); }

  // Enters a tape's next segment in the manifest, once it is checked and `store` has put it at the offset given.
  template <class Store>
  void admit(TapeId id, SegmentFile& file, Store store) {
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

    TapeInfo& info = manifest.tapes.try_emplace(id, TapeInfo{directory.guests, header.from}).first->second;
    if (!info.files_at && file.stored_size(kFiles) > 0) {
      info.files_at = info.bytes;
    }
    info.until = header.until;
    info.bytes += header.size;
    manifest.lag = std::max(manifest.lag, header.lag);
    manifest.run_end = std::min(manifest.run_end, directory.run_end);
    last = header;
  }

  void append(TapeId id, ByteView bytes) {
    SegmentFile segment(bytes);
    admit(id, segment, [&](uint64_t offset) {
      // Not O_APPEND: a write that failed may have left part of a segment.
      const auto file = FileDescriptor::open(path_of(id), O_WRONLY | O_CREAT);
      file.seek(offset);
      file.write_all(bytes);
      unsynced.insert(path_of(id));
      // Starts the write to disk, so that little is left for sync.
      sync_file_range(file.get(), static_cast<off_t>(offset), 0, SYNC_FILE_RANGE_WRITE);
    });
  }

  // Keeps an existing tape up to its first damage. The rest will be added again.
  void adopt(TapeId id) {
    const TapeFile tape(path_of(id));
    const uint64_t size = fs::file_size(path_of(id));
    uint64_t offset = 0;
    try {
      for (Bytes bytes; offset < size; offset += bytes.size()) {
        tape.read_segment(offset, bytes);
        SegmentFile segment(bytes);
        admit(id, segment, [](uint64_t) {});
      }
    } catch (const DamagedRecords&) {
      fs::resize_file(path_of(id), offset);
    }
  }

  // Moves the manifest on, and returns how much it will show.
  Instant advance(Instant saved_until) {
    deck.follow(manifest);
    for (const Instant covered : deck.covered_until()) {
      saved_until = std::min(saved_until, covered);
    }
    manifest.saved_until = start_of(std::max(manifest.end_interval(), interval_of(saved_until)));
    return std::min(std::max({saved_until, manifest.saved_until, shown_until}), manifest.run_end);
  }

  void write_output() {
    tally.land_before(manifest.limit());
    const int64_t first = std::exchange(first_unread, manifest.end_interval());
    for (TapeReader* tape : deck.tapes()) {
      tape->read(first, first_unread, *this);
    }
    outputs.flush();
  }

  // The manifest takes its room on the disk first and its name last, so that guests/ and it move on together or not at
  // all. After a power loss it names only records that are there.
  void show(Instant saved_until, const CopySentFile* with_files = nullptr) {
    if (failure) {
      std::rethrow_exception(failure);
    }
    try {
      const Instant until = advance(saved_until);
      const bool durably = manifest.saved_until > kStart;
      write_manifest(folder, manifest, [&](const fs::path& path, ByteView text) {
        const fs::path next = path.string() + ".next";
        FileDescriptor::open(next, O_WRONLY | O_CREAT | O_TRUNC).write_all(text);
        if (durably) {
          unsynced.insert({next, records_folder(folder)});
          sync_all({unsynced.begin(), unsynced.end()});
          unsynced.clear();
        }
        write_output();
        if (with_files != nullptr) {
          unpack_files(*with_files);
        }
        fs::rename(next, path);
      });
      outputs.keep();
      shown_until = until;
      totals = tally.totals();
      if (durably) {
        sync_path(records_folder(folder));
      }
    } catch (const std::exception&) {
      failure = std::current_exception();
      throw;
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override { outputs.append(guest, output); }
  void block(GuestId guest, int64_t interval, const Block& block) override {
    tally.add(guest, interval, block, manifest.limit());
  }

  // Aside at first, so that a full disk leaves no guest with half its files, and takes none that it had.
  void unpack_files(const CopySentFile& copy_sent) const {
    const auto aside = [this](GuestId guest) { return guest_folder(folder, guests[guest]) / "files.next"; };
    const auto clear = [&] {
      std::error_code ignored;
      for (GuestId guest = 0; guest < guests.size(); ++guest) {
        fs::remove_all(aside(guest), ignored);
      }
    };
    const OnExit tidy(clear);
    clear();
    for (GuestId guest = 0; guest < guests.size(); ++guest) {
      fs::create_directory(aside(guest));
    }
    FileUnpacker unpacker(copy_sent);
    replay_files(folder, manifest, guests.size(), [&](GuestId guest) -> guest::FileSink& {
      unpacker.use_root(aside(guest));
      return unpacker;
    });
    unpacker.make_copies();
    for (GuestId guest = 0; guest < guests.size(); ++guest) {
      const fs::path files = aside(guest).replace_extension();
      fs::remove_all(files);
      fs::rename(aside(guest), files);
    }
  }

  fs::path folder;
  std::vector<std::string> guests;
  RecordsManifest manifest;
  std::map<TapeId, Tape> tapes;
  TapeDeck deck;
  OutputAppender outputs;
  Tally tally;
  int64_t first_unread = 0;
  Instant shown_until;
  Totals totals;
  std::set<fs::path> unsynced;  // Of what a manifest rests on.
  std::exception_ptr failure;
};

ResultsWriter::ResultsWriter(const fs::path& folder, const scenario::Scenario& scenario)
    : state_(std::make_unique<State>(folder, scenario)) {
  fs::create_directories(records_folder(folder));
  describe_run(folder, scenario, state_->manifest);
  state_->unsynced.insert(folder);
  for (const auto& entry : fs::directory_iterator(records_folder(folder))) {
    if (const auto id = TapeId::from_file_name(entry.path().filename())) {
      state_->adopt(*id);
    }
    if (entry.path().extension() == ".tape" || entry.path().extension() == ".json") {
      state_->unsynced.insert(entry.path());
    }
  }
  const RecordsManifest before = manifest_before(folder);
  state_->manifest.run_end = std::min(state_->manifest.run_end, before.run_end);
  state_->advance(before.saved_until);
  state_->manifest.complete = before.complete && state_->manifest.saved_until == kNever;
  state_->show(before.saved_until);
}

ResultsWriter::~ResultsWriter() = default;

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

Instant ResultsWriter::publish(Instant saved_until) {
  if (state_->failure || saved_until > state_->shown_until) {
    state_->show(saved_until);
  }
  return state_->shown_until;
}

void ResultsWriter::finish(Instant end, const CopySentFile& copy_sent) {
  state_->manifest.run_end = std::min(state_->manifest.run_end, end);
  state_->deck.follow(state_->manifest);
  for (GuestId guest = 0; guest < state_->guests.size(); ++guest) {
    if (const Instant covered = state_->deck.covered_until()[guest]; covered != kNever) {
      throw DamagedRecords(fmt::format("the records of {} stop at {} ns", state_->guests[guest], to_ns(covered)));
    }
  }
  state_->manifest.complete = true;
  state_->show(kNever, &copy_sent);
}

void ResultsWriter::close() {
  state_->outputs.trim();
  std::vector<fs::path> paths{state_->folder};
  for (const fs::path& top : {records_folder(state_->folder), state_->folder / "guests"}) {
    paths.push_back(top);
    for (const auto& entry : fs::recursive_directory_iterator(top)) {
      // Its name is all that there is of a link, or of an empty file or folder.
      if (!entry.is_symlink() && (entry.is_directory() || entry.is_regular_file()) && !fs::is_empty(entry.path())) {
        paths.push_back(entry.path());
      }
    }
  }
  sync_all(paths);
}

const RecordsManifest& ResultsWriter::manifest() const { return state_->manifest; }

Instant ResultsWriter::shown_until() const { return state_->shown_until; }

Totals ResultsWriter::totals() const { return state_->totals; }

}  // namespace simclock::records
