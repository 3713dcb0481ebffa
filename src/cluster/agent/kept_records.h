#pragma once

#include <deque>
#include <functional>
#include <map>

#include "engine/host_engine.h"

namespace simclock::cluster {

// The segments with which workers begin their tapes anew if they go on in a later epoch. Each tape then begins at the
// checkpoint, or at the last segment before it that can be read on its own. No I/O.
class KeptRecords {
 public:
  // Beyond `most_bytes`, it gives up all that it has.
  explicit KeptRecords(uint64_t most_bytes = 0) : most_bytes_(most_bytes) {}

  // Also gives the segment its place on the present tape.
  void add(engine::Recorded& recorded);
  void forget_before(Instant checkpoint);
  [[nodiscard]] bool has_all_since(Instant checkpoint) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  void begin_new_tapes(const std::function<void(engine::Recorded)>& append);

 private:
  struct Tape {
    std::deque<engine::Recorded> kept;
    Instant last_dropped = Instant::min();  // Where that segment began.
    records::TapeEnd end;
  };

  void drop(Tape& tape, size_t count);

  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
  std::map<uint32_t, Tape> tapes_;  // By worker.
};

}  // namespace simclock::cluster
