#include "records/analysis/metrics_of_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "records/analysis/gauge.h"
#include "records/analysis/reductions.h"
#include "records/analysis/text.h"
#include "records/store/guest_output.h"

namespace simclock::records {
namespace {

using scenario::Metric;

struct WantedFile {
  GuestId guest = 0;
  std::string path;
  uint64_t size = 0;
  Chosen chosen = Chosen::kCopied;
};

// Returns how many bytes there were.
uint64_t show_file(const FileDescriptor& file, GuestId guest, bool has_finished, const std::string& source,
                   Gauge& gauge) {
  constexpr size_t kBytesInRead = 1 << 20;
  const auto show = [&](std::string_view text, bool is_unfinished) {
    gauge.read({.guest = guest, .text = text, .process = events::kUnknownProcess}, is_unfinished, source);
  };
  Bytes block(kBytesInRead);
  std::string open_line;
  bool is_in_long_line = false;
  uint64_t total = 0;
  for (size_t size = 0; (size = file.read_fully(block)) > 0; total += size) {
    std::string_view text = as_text(ByteView(block).first(size));
    if (is_in_long_line) {
      is_in_long_line = text.find('\n') == std::string_view::npos;
      text.remove_prefix(is_in_long_line ? text.size() : text.find('\n') + 1);
    }
    if (const size_t last = text.rfind('\n'); last != std::string_view::npos) {
      show(open_line.append(text.substr(0, last)), false);
      open_line.clear();
      text.remove_prefix(last + 1);
    }
    if (open_line.append(text).size() > Gauge::kLongestLine) {
      show(std::exchange(open_line, {}), true);
      gauge.note_long_line(guest, source);
      is_in_long_line = true;
    }
  }
  if (!open_line.empty()) {
    show(open_line, !has_finished);
  }
  return total;
}

// For people: why it could not, if so.
std::optional<std::string> read_wanted(const WantedFile& file, const SavedRun& run, bool has_finished, Gauge& gauge) {
  const std::string& guest = run.name_of(file.guest);
  const std::string source = fmt::format("{}'s {}", guest, valid_utf8(file.path));
  if (file.chosen != Chosen::kCopied) {
    return fmt::format("{} stayed on the hosts. Name it in {}'s `keep`", source, guest);
  }
  const std::filesystem::path path = guest_folder(run.folder, guest) / "files" / file.path;
  std::error_code absent;
  const bool is_whole =
      std::filesystem::is_regular_file(std::filesystem::symlink_status(path, absent)) &&
      show_file(FileDescriptor::open(path, O_RDONLY), file.guest, has_finished, source, gauge) == file.size;
  return is_whole ? std::nullopt
                  : std::optional(source + " is not whole in the results. `simclock collect` fetches it again");
}

void give_no_figure(const Metric& metric, const std::string& why, bool is_omission, Measurements& measurements) {
  measurements.figures[metric.name] = kNoNumber;
  measurements.warnings.push_back(fmt::format("the metric {} has no figure, since {}", metric.name, why));
  measurements.bases[metric.name] = {.omission = is_omission ? measurements.warnings.back() : ""};
}

Measurements measure_in(const std::vector<WantedFile>& files, const Metric& metric, const SavedRun& run,
                        const std::set<GuestId>& finished) {
  Measurements measurements;
  // A count of 0 would hide a misspelt path.
  if (files.empty()) {
    give_no_figure(metric, fmt::format("none of its guests left a file at {}", metric.file), false, measurements);
    return measurements;
  }
  Gauge gauge(metric);
  for (const WantedFile& file : files) {
    if (const auto why = read_wanted(file, run, finished.contains(file.guest), gauge)) {
      give_no_figure(metric, *why, true, measurements);
      return measurements;
    }
  }
  gauge.report(measurements);
  const auto has_none = [&](GuestId guest) {
    return !std::ranges::binary_search(files, guest, {}, &WantedFile::guest);
  };
  if (const auto first = std::ranges::find_if(metric.from, has_none); first != metric.from.end()) {
    measurements.bases.at(metric.name).omission =
        measurements.warnings.emplace_back(fmt::format("the metric {} leaves out {}, which left no file at {}. If that "
                                                       "is as it should be, take it out of the metric's `from`",
                                                       metric.name, run.name_of(*first), metric.file));
  }
  return measurements;
}

}  // namespace

std::optional<std::string> find_file_that_stayed(const SavedRun& run, const std::map<GuestId, LeftOut>& left_out,
                                                 const std::vector<GuestId>& from, std::string_view owner) {
  for (const auto& [guest, left] : left_out) {
    if (from.empty() || std::ranges::count(from, guest) > 0) {
      return fmt::format(
          "its command would not find {0}'s file {1}{2}, which stayed on the hosts. Say with {0}'s `keep` which files "
          "the command needs, or with the {3}'s `from` whose",
          run.name_of(guest), valid_utf8(left.largest.front().first),
          left.files > 1 ? fmt::format(" and {} more", left.files - 1) : "", owner);
    }
  }
  return std::nullopt;
}

void measure_files(const std::vector<Metric>& metrics, const SavedRun& run, const std::set<GuestId>& finished,
                   Measurements& measurements) {
  if (std::ranges::all_of(metrics, &Metric::reads_output)) {
    return;
  }
  const FileChoice choice(run.folder, run.manifest, keeps_of(run.scenario));
  std::vector<std::vector<WantedFile>> wanted(metrics.size());
  choice.replay([&](const LeftFile& file, Chosen chosen) {
    for (size_t index = 0; index < metrics.size() && S_ISREG(file.mode); ++index) {
      if (const Metric& metric = metrics[index];
          !metric.file.empty() && metric.reads(file.guest) && matches_path(metric.file, file.path)) {
        wanted[index].push_back({file.guest, file.path, file.id.size, chosen});
      }
    }
  });
  const std::map<GuestId, LeftOut> left_out = find_left_out(choice);
  std::vector<Measurements> each(metrics.size());
  compute_in_parallel(metrics.size(), core_count(), [&](size_t index) {
    if (const Metric& metric = metrics[index]; !metric.file.empty()) {
      std::ranges::sort(wanted[index], {}, [](const WantedFile& file) { return std::tie(file.guest, file.path); });
      each[index] = measure_in(wanted[index], metric, run, finished);
    } else if (const auto why = metric.is_of_command() ? find_file_that_stayed(run, left_out, metric.from, "metric")
                                                       : std::nullopt) {
      give_no_figure(metric, *why, true, each[index]);
    } else if (metric.is_of_command()) {
      each[index] = {.figures = {{metric.name, kNoNumber}}, .bases = {{metric.name, {}}}};
    }
  });
  for (Measurements& one : each) {
    measurements.figures.merge(one.figures);
    measurements.sums.merge(one.sums);
    measurements.wholes.merge(one.wholes);
    measurements.bases.merge(one.bases);
    std::ranges::move(one.warnings, std::back_inserter(measurements.warnings));
  }
}

}  // namespace simclock::records
