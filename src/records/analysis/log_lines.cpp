#include "records/analysis/log_lines.h"

#include <fmt/compile.h>

#include <algorithm>
#include <set>
#include <thread>

#include "events/timeline.h"
#include "records/analysis/past_events.h"
#include "records/analysis/summary.h"
#include "records/analysis/text.h"
#include "records/store/guest_output.h"

namespace simclock::records {
namespace {

constexpr size_t kBytesInWrite = 1 << 16;
constexpr size_t kStreams = 3;
constexpr auto kPollPeriod = 100ms;
// Every usual buffer's size is a multiple of this.
constexpr size_t kLeastBuffer = 512;

using Ending = LogLines::Ending;

std::filesystem::path file_of(const SavedRun& run, GuestId guest, guest::OutputStream stream) {
  return guest_folder(run.folder, run.name_of(guest)) / name_of(stream);
}

}  // namespace

void LogMerger::Writers::note(GuestId guest, std::string_view text) {
  if (const auto writer = merger_.keeps_writers_apart ? events::WriterNote::parse(text) : std::nullopt) {
    notes_[{guest, writer->is_error_stream ? guest::OutputStream::kStderr : guest::OutputStream::kStdout}] = *writer;
  }
}

events::WriterNote LogMerger::Writers::of(GuestId guest, const Output& output) const {
  const auto found = notes_.find({guest, output.stream});
  return found == notes_.end() ? events::WriterNote{} : found->second;
}

size_t LogMerger::Writers::index_of(GuestId guest, const Output& output) const {
  return (of(guest, output).strand * merger_.run_.guest_count() + guest) * kStreams +
         static_cast<size_t>(output.stream);
}

// Finds the places where a guest's output breaks off: before each kill, where its writer died, and at its end.
class LogMerger::BreakFinder final : public RecordVisitor {
 public:
  explicit BreakFinder(LogMerger& merger) : merger_(merger), writers_(merger) {
    const SavedRun& run = merger.run_;
    const events::Decisions decisions = decisions_of(run);
    for (GuestId guest = 0; guest < run.guest_count(); ++guest) {
      if (!merger.filter_.has(guest)) {
        continue;
      }
      for (const auto& event : events::events_that_happen(run.scenario, guest, decisions, run.manifest.limit())) {
        if (event.kind == scenario::GuestEvent::Kind::kKill && event.at < run.manifest.limit()) {
          kills_[guest].insert(event.at);
        }
      }
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (!merger_.wants(guest, output)) {
      return;
    }
    Stream& stream = streams_[writers_.index_of(guest, output)];
    auto& breaks = merger_.open_[writers_.index_of(guest, output)].breaks;
    undecided_.erase(writers_.index_of(guest, output));
    if (output.text.empty()) {
      breaks[stream.bytes] = Ending::kCut;
      stream.next_kill = output.at;
      return;
    }
    if (output.at < stream.next_kill) {
      breaks.erase(stream.bytes);
    }
    const auto kill = kills_[guest].upper_bound(output.at);
    stream = {stream.bytes + output.text.size(), kill == kills_[guest].end() ? kNever : *kill};
    if (!as_text(output.text).ends_with('\n')) {
      const bool is_cut = stream.next_kill != kNever || output.text.size() % kLeastBuffer == 0;
      breaks[stream.bytes] = is_cut ? Ending::kCut : Ending::kEndOfOutput;
      if (output.at < merger_.filter_.until) {
        undecided_.insert(writers_.index_of(guest, output));
      }
    }
  }

  void note(GuestId guest, Instant /*at*/, std::string_view text) override { writers_.note(guest, text); }

  // Whether a line that the filter may show could still go on.
  [[nodiscard]] bool needs_more() const { return !undecided_.empty(); }

  // Nothing can be read from `damage` on, so only an earlier kill, or the end of the guest's own file, shows that a
  // line ends where it was last seen.
  void leave_lines_open(Instant damage) {
    for (const size_t index : undecided_) {
      const Stream* stream = &streams_[index];
      const auto file = file_of(merger_.run_, index / kStreams % merger_.run_.guest_count(),
                                static_cast<guest::OutputStream>(index % kStreams));
      if (std::error_code gone;
          stream->next_kill >= damage && std::filesystem::file_size(file, gone) != stream->bytes) {
        merger_.open_[index].breaks.erase(stream->bytes);
      }
    }
  }

 private:
  struct Stream {
    uint64_t bytes = 0;
    Instant next_kill = kNever;  // After its last write.
  };

  LogMerger& merger_;
  Writers writers_;
  std::unordered_map<size_t, Stream> streams_;
  std::set<size_t> undecided_;
  std::unordered_map<GuestId, std::set<Instant>> kills_;
};

// Lines are counted and joined from the start of the run, whatever the filter: output is small beside packets.
LogMerger::LogMerger(const SavedRun& run, Filter filter, bool with_strace, Take take)
    : run_(run),
      deck_(run.open_tapes({.outputs = true}, kStart, filter.guests)),
      filter_(std::move(filter)),
      with_strace_(with_strace),
      take_(std::move(take)) {}

void LogMerger::read_all() {
  BreakFinder finder(*this);
  const TapeDeck ahead = run_.open_tapes({.outputs = true}, kStart, filter_.guests);
  int64_t unread = 0;
  // No further past the filter than it takes, since what follows may be damaged.
  const auto is_needed = [&] { return unread < filter_.end_interval() || finder.needs_more(); };
  try {
    for (; is_needed(); ++unread) {
      unread = next_interval(ahead);
      if (unread >= run_.manifest.end_interval() || !is_needed()) {
        break;
      }
      std::ranges::for_each(ahead.tapes(), [&](TapeReader* tape) { tape->read(0, unread + 1, finder); });
    }
  } catch (const DamagedRecords&) {
    const Instant damage = kStart + unread * kInterval;
    finder.leave_lines_open(damage);
    filter_.until = std::min(filter_.until, damage);
    advance(run_.manifest);
    throw;
  }
  advance(run_.manifest);
}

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
  for (auto& [index, line] : open_) {
    if (!line.text.empty()) {
      hold(line, "", Ending::kEndOfOutput);
    }
  }
  release();
}

bool LogMerger::wants(GuestId guest, const Output& output) const {
  return filter_.has(guest) && (output.stream != guest::OutputStream::kStrace || with_strace_);
}

void LogMerger::output(GuestId guest, int64_t /*interval*/, const Output& output) {
  if (!wants(guest, output) || output.at >= filter_.until) {
    return;
  }
  OpenLine& line = open_[writers_.index_of(guest, output)];
  if (output.text.empty()) {
    if (!line.text.empty()) {
      hold(line, "", Ending::kCut);
    }
    return;
  }
  line.place = {output.at, guest, output.stream, std::max<uint64_t>(line.place.first_number, 1)};
  const events::WriterNote writer = writers_.of(guest, output);
  line.place.process = writer.process;
  line.place.strand = writer.strand;
  line.place.is_of_earlier_life = writer.is_of_earlier_life;
  std::string_view text = as_text(output.text);
  if (const size_t last = text.rfind('\n'); last != std::string_view::npos) {
    hold(line, text.substr(0, last), Ending::kNewline);
    LogLines{.text = text.substr(0, last)}.for_each([&](uint64_t, std::string_view) { ++line.place.first_number; });
    text.remove_prefix(last + 1);
  }
  line.text += text;
  line.bytes_so_far += output.text.size();
  if (const auto found = line.breaks.find(line.bytes_so_far); found != line.breaks.end() && !line.text.empty()) {
    hold(line, "", found->second);
  } else if (line.text.size() >= longest_line) {
    hold(line, "", Ending::kLength);
  }
}

void LogMerger::hold(OpenLine& line, std::string_view rest, Ending ending) {
  if (filter_.has(line.place.at)) {
    const size_t size = line.text.size() + rest.size();
    auto* const copy = static_cast<uint8_t*>(finished_text_.allocate(std::max<size_t>(size, 1), 1));
    copy_bytes(as_view(rest), copy_bytes(as_view(line.text), copy));
    finished_.emplace_back(line.place).text = as_text({copy, size});
    finished_.back().ending = ending;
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
  bool is_past_damage = false;
  std::string doubtful;
  LogMerger merger(run, filter, with_strace, [&](const LogLines& lines) {
    prefix.clear();
    fmt::format_to(std::back_inserter(prefix), FMT_COMPILE("{:>14} {:<{}} {} "), seconds_text(lines.at),
                   run.name_of(lines.guest), width, name_of(lines.stream));
    const auto add_to = [&](std::string& to) {
      lines.for_each([&](uint64_t /*number*/, std::string_view line) { to.append(prefix).append(line) += '\n'; });
    };
    if (is_past_damage) {
      add_to(doubtful);
    }
    // Its guest's file would have shown that a line is whole. With none, these are the guest's last known words.
    if (std::error_code gone;
        !is_past_damage || !std::filesystem::exists(file_of(run, lines.guest, lines.stream), gone)) {
      add_to(text);
    }
    if (text.size() >= kBytesInWrite) {
      flush();
    }
  });
  if (!follow || run.manifest.complete) {
    try {
      merger.read_all();
    } catch (const DamagedRecords& error) {
      is_past_damage = true;
      merger.finish();
      flush();
      if (doubtful.empty()) {
        throw;
      }
      doubtful.pop_back();
      std::ranges::replace(doubtful, '\0', ' ');
      throw DamagedRecords(fmt::format("{}\nThese lines had begun, and may go on:\n{}", error.what(), doubtful));
    }
    return flush();
  }
  Instant shown_until;
  for (bool more = true; more;) {
    // The status is read first: once it is final, so is the manifest.
    more = is_running(run.folder) && !is_abandoned(run.folder);
    const RecordsManifest manifest = run.latest_manifest();
    merger.advance(manifest);
    shown_until = manifest.limit();
    more = more && !manifest.complete && manifest.saved_until < filter.until;
    if (more) {
      flush();
      std::this_thread::sleep_for(kPollPeriod);
    }
  }
  // Or else a line with no newline may go on past the filter.
  if (shown_until < filter.until) {
    merger.finish();
  }
  flush();
}

}  // namespace simclock::records
