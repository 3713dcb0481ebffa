#pragma once

#include <optional>

#include "tcp/flight.h"
#include "tcp/rack.h"

namespace simclock::tcp {

// Linux's numbers, as TCP_INFO shows them.
enum class Phase : uint8_t { kOpen, kDisorder, kReducing, kRecovering, kTimedOut };

// A sender's answer to loss, reordering and congestion marks, and the undoing of it when the alarm was false.
// A connection that has met none of these has no such object.
class LossRecovery {
 public:
  LossRecovery(Flight& flight, bool has_sack) : flight_(flight), has_sack_(has_sack) {}

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] bool is_reducing() const { return phase_ == Phase::kReducing || phase_ == Phase::kRecovering; }
  [[nodiscard]] uint32_t in_flight() const;
  [[nodiscard]] bool has_probe_out() const { return probe_.has_value(); }
  // F-RTO wants new data sent, to learn whether the timeout was real.
  [[nodiscard]] bool prefers_new_data() const { return prefers_new_data_; }
  // When on_suspects_due() should be called, if the last acknowledgement has left any. Otherwise kNever.
  Instant take_suspects_due() { return std::exchange(suspects_due_, kNever); }
  // When the data now at the front was first sent again, or kNever.
  [[nodiscard]] Instant first_resent_at() const { return first_resent_at_; }
  // Whether the next new segment should carry CWR.
  [[nodiscard]] bool owes_reduction_notice() const { return owes_reduction_notice_; }
  // By how many segments one has been overtaken, and at least kDuplicateThreshold.
  [[nodiscard]] uint32_t reordering(uint32_t segment_size) const;

  void on_sent_new();
  void on_resent(Instant now, Scoreboard::Number number);
  void on_probe(bool is_copy) { probe_ = {flight_.outstanding.end, is_copy}; }
  void on_delivered(Instant now, const SentSegment& segment, AckReport& ack);
  void on_ack(Instant now, const AckReport& ack, uint32_t segment_size);
  void on_suspects_due(Instant now);
  void on_timeout(Instant now, bool is_repeated);
  // Segments were lost for their size, so they go again under the same window.
  void on_too_large();

 private:
  struct Probe {
    Sequence end;
    bool is_copy;
  };
  struct Undo {
    Sequence from;
    uint32_t threshold = 0;  // Zero if the reduction has to stand.
    uint32_t copies = 0;
    uint32_t needless_copies = 0;
  };

  void note_reordering(Sequence late);
  void note_needless_copies(const AckReport& ack, uint32_t segment_size);
  void judge_probe(const AckReport& ack);
  void count_duplicates(const AckReport& ack);
  void finish_episode(const AckReport& ack);
  bool continue_recovering(const AckReport& ack);
  void continue_timed_out(const AckReport& ack);
  void detect_losses(Instant now, bool advanced);
  void settle();

  void start_recovering(bool marked);
  void start_reducing(Signal signal);
  void reduce_in_proportion(uint32_t delivered, bool may_grow);

  void prepare_undo(uint32_t threshold);
  [[nodiscard]] bool were_all_copies_needless() const;
  [[nodiscard]] bool was_only_delayed(const AckReport& ack) const;
  [[nodiscard]] bool has_copies_out() const;
  void undo();

  Flight& flight_;
  Rack rack_;
  Instant suspects_due_ = kNever;
  Instant first_resent_at_ = kNever;
  Sequence episode_end_;
  std::optional<Sequence> highest_delivered_;
  std::optional<Probe> probe_;
  std::optional<Undo> undo_;
  uint32_t farthest_reordering_ = 0;  // In bytes.
  uint32_t window_before_ = 0;
  uint32_t delivered_while_reducing_ = 0;
  uint32_t sent_while_reducing_ = 0;
  uint32_t duplicates_ = 0;  // Stands in for SACK when the peer has none.
  Phase phase_ = Phase::kOpen;
  bool has_sack_;
  bool doubts_timeout_ = false;
  bool original_arrived_ = false;
  bool prefers_new_data_ = false;
  bool owes_reduction_notice_ = false;
};

}  // namespace simclock::tcp
