#pragma once

#include <re2/re2.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "records/analysis/log_lines.h"
#include "records/analysis/metrics.h"

namespace simclock::records {

// Takes one metric's numbers from the lines that it is shown.
class Gauge {
 public:
  // It takes the lines of that span. The metric must outlive it.
  explicit Gauge(const scenario::Metric& metric, Span span = {});

  // `source` names the guest or the file. An unfinished line may have been cut short.
  void read(const LogLines& lines, bool is_unfinished, const std::string& source);
  void note_long_line(GuestId guest, const std::string& source);
  // Nothing tells whether two processes meant to write one line between them, so such a line is left out, but not in
  // silence. `as_filed` has read the guest's lines as its files have them.
  void compare_with(Gauge& as_filed, GuestId guest, const std::string& name);

  void report(Measurements& measurements);
  // In place of that: the numbers since the last call, with NaN for what is none.
  [[nodiscard]] std::vector<long double> take_numbers();

  static constexpr size_t kLongestLine = 16 << 20;

 private:
  void read_line(const LogLines& lines, re2::StringPiece line, bool is_unfinished, const std::string& source);
  void widen_range(Basis::Number number);
  long double take(Basis::Writer writer, long double number);
  void take_later_numbers(Basis::Writer writer, const std::string& source, re2::StringPiece line,
                          re2::StringPiece first);
  long double figure();

  const scenario::Metric* metric_;
  Span span_;
  std::unique_ptr<RE2> pattern_;
  std::vector<long double> values_;
  std::vector<long double> later_numbers_;
  Basis basis_;
  std::string misread_;
  std::string cut_line_of_;
  std::string long_line_of_;
  std::string joint_line_of_;
  std::map<GuestId, uint64_t> matches_;
};

// Shows them all of the run's output. Only the guests in `finished` may end their last line with no newline.
// `after_each` follows each write's lines. Returns the guests in which two processes had unfinished lines at once.
std::set<GuestId> show_output(const SavedRun& run, std::span<Gauge> gauges, const std::set<GuestId>& finished,
                              const std::function<void(const LogLines&)>& after_each = {});

}  // namespace simclock::records
