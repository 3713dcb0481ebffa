#include "records/store/unsummed_manifest.h"

#include "records/format/segment_directory.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

struct TapeFacts {
  TapeInfo info;
  int64_t lag = 0;
  Instant run_end = kNever;
};

// Of the segments that begin in the first `bytes`. Nothing if one is damaged.
std::optional<TapeFacts> facts_of(const std::filesystem::path& path, uint64_t bytes) try {
  const TapeFile tape(path);
  TapeFacts facts;
  std::optional<SegmentHeader> last;
  for (Bytes segment; facts.info.bytes < bytes;) {
    tape.read_segment(facts.info.bytes, segment);
    SegmentFile file(segment);
    const SegmentDirectory directory = read_directory(file);
    last ? require_succession(*last, file.header()) : require(file.header().sequence == 0, "it has no start");
    last = file.header();
    facts.info.extend(file, directory.guests);
    facts.lag = std::max(facts.lag, last->lag);
    facts.run_end = std::min(facts.run_end, directory.run_end);
  }
  return facts;
} catch (const DamagedRecords&) {
  return std::nullopt;
}

}  // namespace

void require_agreement_with_tapes(const std::filesystem::path& results, const RecordsManifest& manifest) {
  require(manifest.saved_until == (manifest.complete ? kNever : start_of(manifest.end_interval())),
          "no run could have been saved until the time that it gives");
  bool are_all_sound = true;
  int64_t lag = 0;
  Instant limit = manifest.saved_until;
  for (const auto& [id, info] : manifest.tapes) {
    const std::optional<TapeFacts> facts = facts_of(records_folder(results) / id.file_name(), info.bytes);
    are_all_sound &= facts.has_value();
    if (facts) {
      require(facts->info == info, "it describes a tape wrongly");
      lag = std::max(lag, facts->lag);
      limit = std::min(limit, facts->run_end);
    }
  }
  require(!are_all_sound || (lag == manifest.lag && limit == manifest.limit()), "its lag or end is not the tapes'");
}

}  // namespace simclock::records
