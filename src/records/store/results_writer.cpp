#include "records/store/results_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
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

// The manifest is not flushed while a run goes on, so a power cut may have spoilt it. The hosts then say what is saved.
Instant shown_before(const fs::path& folder) {
  try {
    return fs::exists(manifest_path(folder)) ? read_manifest(folder).saved_until : kStart;
  } catch (const DamagedRecords&) {
    return kStart;
  }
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
    const Directory directory = read_directory(file);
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

  // Returns how much is shown.
  Instant show(Instant saved_until) {
    deck.follow(manifest);
    for (const Instant covered : deck.covered_until()) {
      saved_until = std::min(saved_until, covered);
    }
    const int64_t first = manifest.end_interval();
    manifest.saved_until = start_of(std::max(first, interval_of(saved_until)));
    tally.land_before(manifest.limit());
    for (TapeReader* tape : deck.tapes()) {
      tape->read(first, manifest.end_interval(), *this);
    }
    outputs.flush();
    return std::max(saved_until, manifest.saved_until);
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override { outputs.append(guest, output); }
  void block(GuestId guest, int64_t interval, const Block& block) override {
    tally.add(guest, interval, block, manifest.limit());
  }

  void unpack_files() const {
    for (const std::string& guest : guests) {
      const fs::path files = guest_folder(folder, guest) / "files";
      if (!fs::create_directory(files)) {
        fs::remove_all(files);
        fs::create_directory(files);
      }
    }
    FileUnpacker unpacker;
    replay_files(folder, manifest, guests.size(), [&](GuestId guest) -> guest::FileSink& {
      unpacker.use_root(guest_folder(folder, guests[guest]) / "files");
      return unpacker;
    });
  }

  fs::path folder;
  std::vector<std::string> guests;
  Manifest manifest;
  std::map<TapeId, Tape> tapes;
  TapeDeck deck;
  OutputAppender outputs;
  Tally tally;
};

ResultsWriter::ResultsWriter(const fs::path& folder, const scenario::Scenario& scenario)
    : state_(std::make_unique<State>(folder, scenario)) {
  fs::create_directories(records_folder(folder));
  describe_run(folder, scenario, state_->manifest);
  for (const auto& entry : fs::directory_iterator(records_folder(folder))) {
    if (const auto id = TapeId::from_file_name(entry.path().filename())) {
      state_->adopt(*id);
    }
  }
  publish(shown_before(folder));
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
  const Instant shown = state_->show(saved_until);
  write_manifest(state_->folder, state_->manifest);
  return shown;
}

void ResultsWriter::finish(Instant end) {
  state_->manifest.run_end = std::min(state_->manifest.run_end, end);
  state_->deck.follow(state_->manifest);
  for (GuestId guest = 0; guest < state_->guests.size(); ++guest) {
    if (const Instant covered = state_->deck.covered_until()[guest]; covered != kNever) {
      throw DamagedRecords(fmt::format("the records of {} stop at {} ns", state_->guests[guest], to_ns(covered)));
    }
  }
  state_->show(kNever);
  state_->unpack_files();
  state_->manifest.complete = true;
  write_manifest(state_->folder, state_->manifest);
}

void ResultsWriter::sync() {
  for (const auto& entry : fs::directory_iterator(records_folder(state_->folder))) {
    sync_path(entry.path());
  }
  sync_path(records_folder(state_->folder));
  sync_path(state_->folder);
}

Totals ResultsWriter::totals() const { return state_->tally.totals(); }

}  // namespace simclock::records
