#pragma once

// Checks records one by one, as a tape plays.

#include <array>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "events/timeline.h"
#include "guest/reception.h"
#include "records/analysis/audit/findings.h"
#include "records/analysis/audit/least_latency.h"
#include "records/store/tally.h"

namespace simclock::records {

// All of one of a guest's output streams, so far as it is shown.
class OutputDigest {
 public:
  void add(ByteView text);
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] uint64_t hash() const { return state_ ? XXH3_64bits_digest(state_.get()) : 0; }

 private:
  uint64_t size_ = 0;
  std::unique_ptr<XXH3_state_t> state_;
};

// What the audit carries from one of a guest's records to the next, across tapes.
struct alignas(64) GuestAudit {
  Instant last_arrival;
  Instant last_delivery;
  Instant last_read;
  std::array<Instant, 3> last_output;    // By guest::OutputStream.
  std::array<OutputDigest, 3> outputs;   // The same.
  std::array<Block, kStreamCount> open;  // Rebuilt from the records, to compare with the stored blocks.
  QuickestPackets quickest;
  guest::Reception reception;
  events::ForeseenOutages foreseen_outages;
  events::ForeseenOutages all_outages;
  // The first pick that may be of it, and that rests on output which is not shown yet.
  Instant unsettled_from = kNever;
  // Release 0.2.0 called every packet delivered that reached a guest, so one that should not have been is a fault only
  // in records that call some lost there.
  bool lost_some = false;
  bool took_too_many = false;
};

// One sender's packets, as its own records and its receivers' give them.
struct SendBalance {
  uint64_t sent = 0;
  uint64_t accounted_for = 0;
  uint64_t hash = 0;  // Zero when both agree.
};

class StreamAudit final : public RecordVisitor {
 public:
  StreamAudit(const SavedRun& run, const events::Decisions& decisions, std::vector<GuestAudit>& guests,
              Findings& findings);

  void packets(GuestId destination, int64_t interval, std::span<const TracedPacket> packets) override;
  void output(GuestId guest, int64_t interval, const Output& output) override;
  void grant(GuestId guest, const Grant& grant) override;
  void block(GuestId guest, int64_t interval, const Block& block) override;

  Tally tally;
  std::vector<SendBalance> balances;  // By sender.
  uint64_t packets_read = 0;

 private:
  struct Access {
    Bandwidth bandwidth;
    Duration latency;

    [[nodiscard]] Duration crossing(size_t bytes) const { return latency + link_time(bandwidth, bytes); }
  };

  void check_reception(GuestId destination, const TracedPacket& packet);
  void check_delivery(GuestId destination, const TracedPacket& packet);
  void fail(Check check, GuestId destination, const TracedPacket& packet, const std::string& problem);
  [[nodiscard]] bool matches(const Block& stored, const Block& rebuilt) const;

  const SavedRun& run_;
  const events::Decisions& decisions_;
  std::vector<GuestAudit>& guests_;
  Findings& findings_;
  std::vector<Access> uplinks_;
  std::vector<Access> downlinks_;
};

}  // namespace simclock::records
