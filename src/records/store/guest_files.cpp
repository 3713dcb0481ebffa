#include "records/store/guest_files.h"

#include <sys/stat.h>

#include <set>

#include "base/content_id.h"
#include "records/format/items.h"
#include "records/format/segment_directory.h"
#include "records/store/shares.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

// Keeps damaged records from naming anything outside a guest's folder, directly or through a link.
class FilePlayer {
 public:
  explicit FilePlayer(const std::function<guest::FileSink&(GuestId)>& sink_for) : sink_for_(sink_for) {}

  void play(GuestId guest, const FileStep& step) {
    if (step.kind == FileStep::Kind::kBegin) {
      check_path(guest, as_text(step.bytes), S_ISDIR(step.number));
      sink_ = &sink_for_(guest);
      sink_->begin(as_text(step.bytes), step.number);
      return;
    }
    require(sink_ != nullptr, "a file's contents come before its name");
    if (step.kind == FileStep::Kind::kContents) {
      sink_->contents(step.number, step.bytes);
    } else if (step.kind == FileStep::Kind::kEnd) {
      std::exchange(sink_, nullptr)->end(step.number);
    } else {
      require(step.bytes.size() == 2 * sizeof(uint64_t), "a file's reference is damaged");
      const auto [low, high] = load<std::array<uint64_t, 2>>(step.bytes.data());
      std::exchange(sink_, nullptr)->end_by_reference({step.number, low, high}, step.kind == FileStep::Kind::kAsSent);
    }
  }

 private:
  void check_path(GuestId guest, const fs::path& path, bool is_folder) {
    const fs::path name = path.filename();
    require(!name.empty() && name != "." && name != ".." && name.native().find('\0') == std::string::npos &&
                (path == name || folders_.contains({guest, path.parent_path()})),
            "a file lies outside its guest's folder");
    if (is_folder) {
      folders_.emplace(guest, path);
    }
  }

  const std::function<guest::FileSink&(GuestId)>& sink_for_;
  guest::FileSink* sink_ = nullptr;
  std::set<std::pair<GuestId, fs::path>> folders_;
};

}  // namespace

void replay_files(const fs::path& results, const RecordsManifest& manifest, size_t guests,
                  const std::function<guest::FileSink&(GuestId)>& sink_for) {
  const Shares shares = share_out(manifest, guests);
  Bytes bytes;
  for (const auto& [id, tape] : manifest.tapes) {
    if (tape.until != kNever || !tape.files_at) {
      continue;
    }
    FilePlayer player(sink_for);
    const TapeFile file(records_folder(results) / id.file_name());
    for (uint64_t offset = *tape.files_at; offset < tape.bytes; offset += bytes.size()) {
      file.read_segment(offset, bytes);
      SegmentFile segment(bytes);
      ColumnReaders columns;
      columns[kFiles] = segment.unpack(kFiles);
      while (!columns[kFiles].at_end()) {
        const FileStep step = ItemCoder::read_file_step(tape.guests.size(), columns);
        if (shares.tapes.at(id).first_intervals[step.local] != kNoInterval) {
          player.play(tape.guests[step.local], step);
        }
      }
    }
  }
}

}  // namespace simclock::records
