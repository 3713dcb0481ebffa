#include "cluster/agent/kept_records.h"

#include <algorithm>

#include "records/format/segment_file.h"

namespace simclock::cluster {
namespace {

bool can_begin_a_tape(const engine::Recorded& recorded) {
  return records::read_header(recorded.segment.file).fresh != 0;
}

}  // namespace

void KeptRecords::add(engine::Recorded& recorded) {
  Tape& tape = tapes_[recorded.worker];
  tape.end.join(recorded.segment);
  const uint64_t size = recorded.segment.file.size();
  if (bytes_ + size > most_bytes_) {
    for (auto& [worker, each] : tapes_) {
      drop(each, each.kept.size());
    }
  }
  if (size > most_bytes_ || (tape.kept.empty() && !can_begin_a_tape(recorded))) {
    tape.last_dropped = recorded.segment.summary.from;
    return;
  }
  tape.kept.push_back(recorded);
  bytes_ += size;
}

void KeptRecords::drop(Tape& tape, size_t count) {
  for (; count > 0; --count, tape.kept.pop_front()) {
    tape.last_dropped = tape.kept.front().segment.summary.from;
    bytes_ -= tape.kept.front().segment.file.size();
  }
}

void KeptRecords::forget_before(Instant checkpoint) {
  for (auto& [worker, tape] : tapes_) {
    size_t start = 0;
    for (size_t at = 1; at < tape.kept.size() && tape.kept[at - 1].segment.summary.from < checkpoint; ++at) {
      start = can_begin_a_tape(tape.kept[at]) ? at : start;
    }
    drop(tape, start);
  }
}

bool KeptRecords::has_all_since(Instant checkpoint) const {
  return std::ranges::all_of(tapes_, [&](const auto& tape) { return tape.second.last_dropped < checkpoint; });
}

void KeptRecords::begin_new_tapes(const std::function<void(engine::Recorded)>& append) {
  for (auto& [worker, tape] : tapes_) {
    tape.end = {};
    for (engine::Recorded& recorded : tape.kept) {
      tape.end.join(recorded.segment);
      append(recorded);
    }
  }
}

}  // namespace simclock::cluster
