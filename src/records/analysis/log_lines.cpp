#include "records/analysis/log_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "records/analysis/summary.h"
#include "records/analysis/text.h"
#include "records/store/guest_output.h"

namespace simclock::records {
namespace {

// Output with no newline in it must not fill our memory.
constexpr size_t kLongestLine = 1 << 20;
constexpr size_t kBytesInWrite = 1 << 16;
constexpr auto kPollPeriod = 100ms;

}  // namespace

// Lines are counted and joined from the start of the run, whatever the filter: output is small beside packets.
LogMerger::LogMerger(const SavedRun& run, Filter filter, bool with_strace, Take take)
    : deck_(run.open_tapes({.outputs = true})),
      filter_(std::move(filter)),
      with_strace_(with_strace),
      take_(std::move(take)) {}

void LogMerger::advance(const Manifest& manifest) {
  deck_.follow(manifest);
  const int64_t end = std::min(manifest.end_interval(), filter_.end_interval());
  for (int64_t interval = next_interval(deck_); interval < end; interval = next_interval(deck_)) {
    for (TapeReader* tape : deck_.tapes()) {
      tape->read(first_unread_, interval + 1, *this);
    }
    release();
  }
  first_unread_ = std::max(first_unread_, end);
}

void LogMerger::finish() {
  for (auto& [owner, line] : unfinished_) {
    if (!line.text.empty()) {
      end_line(line);
    }
  }
  release();
}

void LogMerger::output(GuestId guest, int64_t /*interval*/, const Output& output) {
  if (!filter_.has(guest) || output.at >= filter_.until ||
      (output.stream == guest::OutputStream::kStrace && !with_strace_)) {
    return;
  }
  LogLine& line = unfinished_.try_emplace({guest, output.stream}, LogLine{{}, guest, output.stream, 1}).first->second;
  line.at = output.at;
  for (std::string_view rest = as_text(output.text); !rest.empty();) {
    const size_t newline = rest.find('\n');
    line.text += rest.substr(0, newline);
    rest.remove_prefix(newline == std::string_view::npos ? rest.size() : newline + 1);
    if (newline != std::string_view::npos || line.text.size() >= kLongestLine) {
      end_line(line);
      line.number += newline != std::string_view::npos ? 1 : 0;
    }
  }
}

void LogMerger::end_line(LogLine& line) {
  if (filter_.has(line.at)) {
    finished_.push_back(line);
  }
  line.text.clear();
}

void LogMerger::release() {
  std::ranges::stable_sort(finished_, {},
                           [](const LogLine& line) { return std::tuple(line.at, line.guest, line.stream); });
  std::ranges::for_each(finished_, take_);
  finished_.clear();
}

void write_logs(const SavedRun& run, const Filter& filter, bool with_strace, bool follow, ByteSink& out) {
  size_t width = 0;
  for (GuestId guest = 0; guest < run.guest_count(); ++guest) {
    width = std::max(width, filter.has(guest) ? run.name_of(guest).size() : 0);
  }
  std::string text;
  const auto flush = [&] {
    out.write(as_view(text));
    text.clear();
  };
  LogMerger merger(run, filter, with_strace, [&](const LogLine& line) {
    fmt::format_to(std::back_inserter(text), "{:>14} {:<{}} {} {}\n", seconds_text(line.at), run.name_of(line.guest),
                   width, name_of(line.stream), line.text);
    if (text.size() >= kBytesInWrite) {
      flush();
    }
  });
  for (bool more = true; more;) {
    // The status is read first: once it is final, so is the manifest.
    more = follow && is_running(run.folder) && !is_abandoned(run.folder);
    const Manifest manifest = read_manifest(run.folder);
    merger.advance(manifest);
    more = more && !manifest.complete && manifest.saved_until < filter.until;
    if (more) {
      flush();
      std::this_thread::sleep_for(kPollPeriod);
    }
  }
  merger.finish();
  flush();
}

}  // namespace simclock::records
