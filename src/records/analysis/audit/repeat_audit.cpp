#include "records/analysis/audit/repeat_audit.h"

#include <fmt/format.h>

#include "records/analysis/text.h"
#include "records/store/block_index.h"
#include "records/store/tape_file.h"

namespace simclock::records {

void check_repeats(const SavedRun& run, Findings& findings) {
  // For each epoch: where it began, and how far those before it had come.
  std::map<uint64_t, std::pair<Instant, Instant>> repeats;
  Instant reached = kStart;
  for (const auto& [id, tape] : run.manifest.tapes) {
    repeats.try_emplace(id.epoch, tape.from, reached);
    reached = std::max(reached, tape.until);
  }
  for (const auto& [epoch, span] : repeats) {
    BlockIndex blocks;
    blocks.forget_before(span.first);
    for (const auto& [id, tape] : run.manifest.tapes) {
      if (id.epoch > epoch || span.first >= span.second || tape.until <= span.first) {
        continue;
      }
      const Instant abandoned_from = run.manifest.abandoned_from(id.epoch);
      TapeFile(records_folder(run.folder) / id.file_name())
          .read_between(span.first, span.second, tape.bytes, [&](ByteView segment) {
            if (const auto difference = blocks.add(segment, abandoned_from)) {
              findings.fail(Check::kWhole, fmt::format("two histories are joined: the {} of {} from {} s were recorded "
                                                       "in two different ways",
                                                       difference->what, run.name_of(difference->guest),
                                                       seconds_text(difference->from)));
            }
          });
    }
  }
}

}  // namespace simclock::records
