#pragma once

#include <map>
#include <span>
#include <vector>

#include "engine/sync/exchange.h"

namespace simclock::engine {

// Says that packets from another host are due at a worker, between these two instants.
struct Booking {
  Instant first;
  Instant last;
  uint64_t worker = 0;
};

// How promises to be quiet cross hosts, where every host hears from every other. Each tells the rest the earliest that
// its workers can next act, and *books* the packets that it has sent. A worker's promise does not hold beyond a booking
// until its clock has passed that. So whatever happens anywhere stems from a promise or a booking that is known, and
// idle hosts need say nothing. See journal/decisions/engine/promises-between-hosts.md.
class PromiseBook {
 public:
  PromiseBook(Exchange& exchange, const Plan& plan, const Lookaheads& lookaheads);

  // Gives this host's workers their `earliest`, as of one moment. Their clocks must have been read before, and the
  // packets that they have sent must be collected afterwards.
  void read_promises(std::span<WorkerState> own);
  void note_sent(WorkerId to, Instant due);

  // Throws if one is for no worker.
  void hear(const Booking& booking);
  // Of all of one host's workers.
  void hear(std::span<const WorkerId> workers, std::span<const WorkerState> states);
  // Lets this host's workers see what is known of the others.
  void show();

  struct Gain {
    Duration further;  // That other hosts could go, for all that this one cares, if they were told.
    bool is_awaited;   // Some of them may have something to do before that.
  };
  [[nodiscard]] Gain gain_from_telling(std::span<const WorkerState> own) const;
  // All other hosts must be told these bookings with those states.
  std::vector<Booking> tell(std::span<const WorkerState> own);
  // For a stand-in, which may have been told of any worker before this host was.
  [[nodiscard]] std::vector<Booking> all_bookings() const;

  // The earliest that the worker may act, as far as other hosts know.
  [[nodiscard]] Instant earliest_of(WorkerId worker) const { return earliest_given(entries_[worker].told, worker); }

 private:
  struct Entry {
    WorkerState told;
    std::multimap<Instant, Instant> bookings;  // The first instant and the last.
    std::vector<Booking> untold;               // Of this host's packets.
    bool has_untold_repeats = false;
    Instant shown = kNotStarted;
    Instant to_show = kNotStarted;
    Duration longest_gap{};  // Between two packets of one booking.
  };

  [[nodiscard]] bool is_own(WorkerId worker) const { return exchange_.local_index_of(worker) != exchange_.relay(); }
  [[nodiscard]] Instant earliest_given(const WorkerState& state, WorkerId worker) const;
  // Whoever has this trusts no promise of the worker's that is older than the one known here.
  [[nodiscard]] Booking all_passed_by(WorkerId worker) const;
  void take(WorkerId worker, const WorkerState& state);

  Exchange& exchange_;
  std::vector<Entry> entries_;            // By worker.
  std::vector<Duration> to_other_hosts_;  // By local worker, along the shortest chain.
  std::vector<Stamp> stamps_seen_;        // By local worker, as last read.
  Stamp collected_ = 0;                   // Every packet up to this stamp is booked, or about to be.
  Stamp shown_with_ = 0;
  bool has_changed_ = false;  // Since it was last shown.
};

}  // namespace simclock::engine
