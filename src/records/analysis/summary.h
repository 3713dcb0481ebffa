#pragma once

// What readers need of summary.json, which the coordinator writes.

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "records/analysis/metrics.h"
#include "records/analysis/saved_run.h"
#include "records/store/manifest.h"
#include "records/store/totals.h"

namespace simclock::records {

struct RecordsSummary {
  std::string status;
  Instant saved_until;
  Totals totals;  // Not read while the run is going on.
  Instant shown_until;
  std::optional<std::string> metrics;  // As JSON, once it claims an end, a figure or a pass.
  bool ended = false;
  uint32_t hosts = 0;
  uint32_t copies = 0;
  Instant lost_until;  // How far the records reached before `collect` found some lost.
};

// Throws DamagedRecords.
RecordsSummary read_summary(const std::filesystem::path& results);

// records/metrics.json: the figures as they were taken, so that the summary can be held against them. NaN is null.
void keep_metrics(const std::filesystem::path& results, const Measurements& measurements);
// Whether the summary has the only copy of its figures by right: a release up to 0.3.0 took them, by other rules.
bool has_figures_of_old_release(const SavedRun& run);
// For a run that has ended: the figures that were kept, as in RecordsSummary, if the summary's differ from them. Throws
// DamagedRecords, also if they are lost.
std::optional<std::string> other_metrics_kept(const SavedRun& run, const std::string& in_summary);

struct ComputedMetric {
  double figure = 0;
  double as_decimals = 0;  // The figure again, if 0.4.0 took it.
};
// The sums and means that have a figure. None if the file is missing or damaged, which only `verify` minds.
std::map<std::string, ComputedMetric> computed_metrics(const std::filesystem::path& results);
// Whether that file is missing, or is from 0.4.0 and has sums or means.
bool may_lack_sums_as_decimals(const std::filesystem::path& results);

// The tapes cannot say how much of an unfinished run was shown, so a manifest with no checksum is held to the summary.
// Throws DamagedRecords if it stops sooner.
void require_all_that_was_shown(const std::filesystem::path& results, const RecordsManifest& manifest);

// As far as the folder shows. A run that is just starting has no summary yet.
bool is_running(const std::filesystem::path& results);

// Whether its coordinator has gone without saying how the run ended.
bool is_abandoned(const std::filesystem::path& results);

// Whether a command is at work on the run, and has not begun its records yet.
bool is_starting(const std::filesystem::path& results);

// Gives a run that has only just been started the time to begin its records.
void wait_for_records(const std::filesystem::path& results);

}  // namespace simclock::records
