#include "records/store/live_copy.h"

#include "records/store/json_file.h"
#include "records/store/known_fates.h"
#include "records/store/shares.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

void cut_to_whole_segments(TapeInfo& info, const fs::path& file) try {
  info.bytes = 0;
  for (const TapeFile tape(file);;) {
    const SegmentHeader header = tape.header_at(info.bytes);
    info.until = header.until;
    info.bytes += header.size;
  }
} catch (const DamagedRecords&) {
  info.files_at = info.files_at < info.bytes ? info.files_at : std::nullopt;
}

}  // namespace

bool was_copied_live(const fs::path& results, const RecordsManifest& manifest) {
  if (!manifest.written_in || manifest.written_in == inode_of_records(results)) {
    return false;
  }
  if (!fs::exists(results / "summary.json")) {
    return true;
  }
  const Json summary = Json::parse(read_file(results / "summary.json"), nullptr, false);
  return summary.contains("status") && summary.at("status") == "running";
}

RecordsManifest fit_to_tapes(const fs::path& results, RecordsManifest manifest, size_t guests, bool is_traced) {
  bool is_cut = false;
  for (auto& [id, info] : manifest.tapes) {
    if (const fs::path file = records_folder(results) / id.file_name();
        !fs::exists(file) || fs::file_size(file) < info.bytes) {
      cut_to_whole_segments(info, file);
      is_cut = true;
    }
  }
  if (!is_cut) {
    return manifest;
  }
  std::erase_if(manifest.tapes, [](const auto& tape) { return tape.second.bytes == 0; });
  Instant until = is_traced ? fates_known_until(results, manifest, guests) : kNever;
  for (const Instant covered : share_out(manifest, guests).covered_until) {
    until = std::min(until, covered);
  }
  manifest.saved_until = std::min(manifest.saved_until, until);
  return manifest;
}

}  // namespace simclock::records
