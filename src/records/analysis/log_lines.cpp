#include "records/analysis/log_lines.h"

#include <fmt/compile.h>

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
constexpr size_t kStreams = 3;
constexpr auto kPollPeriod = 100ms;

}  // namespace

// Lines are counted and joined from the start of the run, whatever the filter: output is small beside packets.
LogMerger::LogMerger(const SavedRun& run, Filter filter, bool with_strace, Take take)
    : deck_(run.open_tapes({.outputs = true})),
      filter_(std::move(filter)),
      with_strace_(with_strace),
      take_(std::move(take)),
      open_(run.guest_count() * kStreams) {}

void LogMerger::advance(const RecordsManifest& manifest) {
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
  for (OpenLine& line : open_) {
    if (!line.text.empty()) {
      hold(line, "");
    }
  }
  release();
}

void LogMerger::output(GuestId guest, int64_t /*interval*/, const Output& output) {
  if (!filter_.has(guest) || output.at >= filter_.until ||
      (output.stream == guest::OutputStream::kStrace && !with_strace_)) {
    return;
  }
  OpenLine& line = open_[guest * kStreams + static_cast<size_t>(output.stream)];
  line.place = {output.at, guest, output.stream, std::max<uint64_t>(line.place.first_number, 1)};
  std::string_view text = as_text(output.text);
  if (const size_t last = text.rfind('\n'); last != std::string_view::npos) {
    hold(line, text.substr(0, last));
    LogLines{.text = text.substr(0, last)}.for_each([&](uint64_t, std::string_view) { ++line.place.first_number; });
    text.remove_prefix(last + 1);
  }
  line.text += text;
  if (line.text.size() >= kLongestLine) {
    hold(line, "");
  }
}

void LogMerger::hold(OpenLine& line, std::string_view ending) {
  if (filter_.has(line.place.at)) {
    const size_t size = line.text.size() + ending.size();
    auto* const copy = static_cast<uint8_t*>(finished_text_.allocate(std::max<size_t>(size, 1), 1));
    copy_bytes(as_view(ending), copy_bytes(as_view(line.text), copy));
    finished_.emplace_back(line.place).text = as_text({copy, size});
  }
  line.text.clear();
}

void LogMerger::release() {
  std::ranges::stable_sort(finished_, {},
                           [](const LogLines& lines) { return std::tuple(lines.at, lines.guest, lines.stream); });
  std::ranges::for_each(finished_, take_);
  finished_.clear();
  finished_text_.release();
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
  std::string prefix;
  LogMerger merger(run, filter, with_strace, [&](const LogLines& lines) {
    prefix.clear();
    fmt::format_to(std::back_inserter(prefix), FMT_COMPILE("{:>14} {:<{}} {} "), seconds_text(lines.at),
                   run.name_of(lines.guest), width, name_of(lines.stream));
    lines.for_each([&](uint64_t /*number*/, std::string_view line) { text.append(prefix).append(line) += '\n'; });
    if (text.size() >= kBytesInWrite) {
      flush();
    }
  });
  for (bool more = true; more;) {
    // The status is read first: once it is final, so is the manifest.
    more = follow && is_running(run.folder) && !is_abandoned(run.folder);
    const RecordsManifest manifest = read_manifest(run.folder);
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
