#pragma once

// Guests' output as whole lines, merged in virtual time.

#include <algorithm>
#include <functional>
#include <map>
#include <memory_resource>
#include <string>
#include <unordered_map>
#include <vector>

#include "events/process_notes.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// Lines that one write ended.
struct LogLines {
  Instant at;
  GuestId guest = 0;
  guest::OutputStream stream = guest::OutputStream::kStdout;
  uint64_t first_number = 0;  // From 1, in its guest's stream.
  std::string_view text;      // With newlines between the lines, and none after the last.
  // What ended the last of them.
  enum class Ending : uint8_t {
    kNewline,
    kEndOfOutput,  // So it is whole only if its program had finished.
    kCut,          // A kill, its writer's death or a program's full buffer.
    kLength        // The next lines of its stream begin with more of it.
  } ending = Ending::kNewline;

  uint32_t process = 0;  // These three are as in events::WriterNote, if the lines are kept apart by their writers.
  uint64_t strand = 0;
  bool is_of_earlier_life = false;

  // Calls visit(number, line).
  template <class Visit>
  void for_each(Visit visit) const {
    uint64_t number = first_number;
    for (size_t begin = 0, end = 0; end < text.size() || begin == 0; begin = end + 1) {
      end = std::min(text.find('\n', begin), text.size());
      visit(number++, text.substr(begin, end - begin));
    }
  }
};

// A buffered program writes a hundred lines at a time, so it is writes that are sorted, not lines.
class LogMerger : private RecordVisitor {
 public:
  // The text lasts until it returns.
  using Take = std::function<void(const LogLines&)>;

  LogMerger(const SavedRun& run, Filter filter, bool with_strace, Take take);

  // Output with no newline in it must not fill our memory, so a longer line is handed over in parts.
  size_t longest_line = 1 << 20;

  // Or else they are as in the guest's files, where one process's bytes may lie within another's line.
  bool keeps_writers_apart = false;

  // Hands over all lines. One that no newline ends comes at the time of its last write. If a tape is damaged, hands
  // over the whole lines before that and throws DamagedRecords.
  void read_all();

  // For a run that is followed instead. Hands over the lines that `manifest` shows and that are new.
  void advance(const RecordsManifest& manifest);
  // Hands over the lines that have no newline yet.
  void finish();

 private:
  struct OpenLine {
    LogLines place;
    std::string text;
    uint64_t bytes_so_far = 0;
    std::map<uint64_t, LogLines::Ending> breaks;  // By the number of bytes before them.
  };
  class BreakFinder;
  // Who is writing each guest's streams.
  class Writers {
   public:
    explicit Writers(const LogMerger& merger) : merger_(merger) {}
    void note(GuestId guest, std::string_view text);
    [[nodiscard]] events::WriterNote of(GuestId guest, const Output& output) const;
    [[nodiscard]] size_t index_of(GuestId guest, const Output& output) const;

   private:
    const LogMerger& merger_;
    std::map<std::pair<GuestId, guest::OutputStream>, events::WriterNote> notes_;
  };

  void output(GuestId guest, int64_t interval, const Output& output) override;
  void note(GuestId guest, Instant /*at*/, std::string_view text) override { writers_.note(guest, text); }
  void hold(OpenLine& line, std::string_view rest, LogLines::Ending ending);
  [[nodiscard]] bool wants(GuestId guest, const Output& output) const;
  void release();

  const SavedRun& run_;
  TapeDeck deck_;
  Filter filter_;
  bool with_strace_;
  Take take_;
  int64_t first_unread_ = 0;
  std::unordered_map<size_t, OpenLine> open_;  // By strand, guest and stream.
  Writers writers_{*this};
  std::vector<LogLines> finished_;
  std::pmr::monotonic_buffer_resource finished_text_;
};

// `simclock logs`. With `follow`, it returns only when the run is no longer going on.
void write_logs(const SavedRun& run, const Filter& filter, bool with_strace, bool follow, ByteSink& out);

}  // namespace simclock::records
