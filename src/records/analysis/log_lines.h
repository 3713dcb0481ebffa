#pragma once

// Guests' output as whole lines, merged in virtual time.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "records/analysis/saved_run.h"

namespace simclock::records {

struct LogLine {
  Instant at;  // When its last piece was written.
  GuestId guest = 0;
  guest::OutputStream stream = guest::OutputStream::kStdout;
  uint64_t number = 0;  // From 1, in its guest's stream.
  std::string text;     // Without the newline.

  bool operator==(const LogLine&) const = default;
};

class LogMerger : private RecordVisitor {
 public:
  using Take = std::function<void(const LogLine&)>;

  LogMerger(const SavedRun& run, Filter filter, bool with_strace, Take take);

  // Hands over the lines that `manifest` shows and that are new.
  void advance(const Manifest& manifest);
  // Hands over the lines that have no newline yet.
  void finish();

 private:
  void output(GuestId guest, int64_t interval, const Output& output) override;
  void end_line(LogLine& line);
  void release();

  TapeDeck deck_;
  Filter filter_;
  bool with_strace_;
  Take take_;
  int64_t first_unread_ = 0;
  std::map<std::pair<GuestId, guest::OutputStream>, LogLine> unfinished_;
  std::vector<LogLine> finished_;
};

// `simclock logs`. With `follow`, it returns only when the run is no longer going on.
void write_logs(const SavedRun& run, const Filter& filter, bool with_strace, bool follow, ByteSink& out);

}  // namespace simclock::records
