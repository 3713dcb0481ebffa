#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/sync/host_tree.h"
#include "engine/sync/kept_traffic.h"
#include "engine/sync/promise_book.h"
#include "engine/sync/stand_in.h"
#include "network/ghosts.h"

namespace simclock::engine {

// Speaks for the other hosts' workers on this host. It gathers this host's packets and clocks into messages, and
// decides when each peer is worth one. No I/O.
class Relay {
 public:
  using Send = std::function<void(uint32_t host, ByteView message)>;

  // The most bytes that should wait for one link.
  static constexpr size_t kLongestBacklog = 16 << 20;
  // So many go at once, while they are in the cache. Their receiver then has them there too.
  static constexpr size_t kBytesOfALoad = 110 << 10;

  // As in HostJob.
  struct Replays {
    std::function<uint64_t()> most_kept_bytes;
    std::optional<network::CheckpointNumber> from;
    Instant restored_at;  // The clock with which its workers begin.
    std::set<uint32_t> fellows;
  };

  // `while_stuck` is called while a worker's ring is full. It may throw to give up.
  Relay(Exchange& exchange, const Plan& plan, uint32_t own_host, const PlanLayout& layout, Grid grid,
        const Replays& replays, std::function<void()> while_stuck);

  // Sends whatever is due. Throws ReplayedDifferently.
  void tell_peers(const Send& send);
  // For a replay that may yet be called off. Only its fellows are then told anything.
  void set_mute(bool is_mute) { is_mute_ = is_mute; }
  [[nodiscard]] bool is_mute() const { return is_mute_; }
  // Throws if the message is malformed.
  void hear(uint32_t host, ByteView message);
  // After a batch of hear().
  void show_what_was_heard();

  // Whether the peer's clocks come through other hosts.
  [[nodiscard]] bool is_beyond_a_branch(uint32_t host) const {
    return peers_[index_of(host)].branch.value_or(host) != host;
  }

  KeptTraffic& kept() { return kept_; }
  // Sends all that waits for the host, and brings one that stands in for it up to date. Later messages suit both.
  void feed(uint32_t host, network::CheckpointNumber since, const Send& send, const Send& send_to_stand_in);
  [[nodiscard]] bool has_replayed() const { return has_replayed_; }

 private:
  struct HeardSighting {
    events::Sighting sighting;
    uint32_t origin = 0;  // The host whose workers posted it.
  };
  // News is told once, so a link must never be credited with what went through another.
  struct ToldNews {
    uint32_t version = 0;
    std::vector<News> of_workers;
    std::vector<events::Sighting> sightings;  // By topic.
  };
  struct Peer {
    uint32_t host = 0;
    std::vector<WorkerId> workers;      // None, unless it is a neighbour.
    std::vector<Lookahead> lookaheads;  // From each local worker to the nearest of `workers`.
    Duration least_lookahead = kForever;
    Bytes message;              // Room for the header and worker states, then the packets so far.
    std::vector<Bytes> ghosts;  // So far, in loads that are each packed afresh.
    network::GhostPacker packer;

    std::optional<uint32_t> branch;  // The host through which its clocks come, if it leaves them to the tree.
    std::vector<size_t> beyond;      // Of a branch: the peers whose clocks come through it.
    size_t bytes_offered = 0;        // To a branch, for those, since it was last told.
    bool is_owed_a_serial = false;
    bool has_missed_bookings = false;  // They were told while this one could only speak to its fellows.

    // As last heard; but no clock goes back when a host is replayed.
    std::vector<WorkerState> states;
    WorkerState side;
    MessageSerial heard;
    MessageSerial announced;  // By waybills.
    bool heeds_skips = true;  // A stand-in does not, so it must be told the clocks all the way through one.

    // As last told.
    Instant promise = kNotStarted;
    Instant interval = kNotStarted;
    Outlook outlook;
    Instant clock = kNotStarted;
    Instant skip_of_fellows = kNotStarted;
    ToldNews news;
  };
  struct Snapshot {
    Instant idle_until;
    Instant clock;  // The least.
    Outlook outlook;
    bool all_waiting = false;
    bool looks_idle = false;
  };

  [[nodiscard]] size_t preamble_size(const Peer& peer) const;
  [[nodiscard]] size_t index_of(uint32_t host) const;
  Snapshot take_snapshot();
  // With an empty `send`, it holds all packets back.
  Snapshot follow_workers(const Send& send);
  [[nodiscard]] Instant promise_to(const Peer& peer, const Snapshot& now) const;
  [[nodiscard]] bool has_freight(const Peer& peer) const;
  [[nodiscard]] bool is_due(const Peer& peer, const Snapshot& now) const;
  [[nodiscard]] bool is_promise_due(const Snapshot& now) const;
  void tell_all(const Snapshot& now, const Send& send);
  // Adds what is not in `told` to that and to the message. Gives how many sightings there were.
  uint64_t add_news(ToldNews& told, Bytes& message);
  // What waits for the peers beyond a branch must leave before the branch hears the clock.
  void tell_beyond(const Peer& branch, const Snapshot& now, const Send& send);
  void tell(Peer& peer, const Snapshot& now, const Send& send, std::span<const Booking> bookings = {},
            ByteView receipt = {});
  void hear_states(Peer& peer, ByteView told);
  void hear_waybills(ByteView waybills);
  void hear_bookings(size_t peer, ByteView bookings);
  void hear_news(ByteView items, uint64_t sightings, bool may_be_echoes);
  // Lets this host's workers see the peer's.
  void show(Peer& peer);
  void show_promises();
  [[nodiscard]] Instant clock_to_show(const Peer& peer, size_t at) const;
  void show_workers(Peer& peer);
  Outlook outlook_to_show(const WorkerState& state);
  void note_sent_until(const Outlook& outlook);

  // For packets and ghosts. With an empty `send`, they are held back.
  // Calls visit(peer, the packet or its ghost) for each that is given one of those.
  template <class Visit>
  void for_each_receiver(ByteView packet, Way way, Visit visit) const;
  Way choose_way(WorkerId to, ByteView packet);
  void collect_packets(const Send& send);
  void dispatch(ByteView packet, Way way, const Send& send);
  void repeat_packets(size_t peer, network::CheckpointNumber since, const Send& send);
  void add_packet(Peer& peer, ByteView packet, const Send& send);
  void send_ahead_if_long(Peer& peer, const Send& send);
  void pass_on(size_t peer, ByteView packets, ByteView ghosts);
  void take_in(size_t peer, ByteView packet);
  void forward(ByteView packet, Way way);
  void forward_what_was_fed();
  void hand_to(WorkerId worker, ByteView packet);

  // For workers that stand in for lost ones.
  void check_is_unheard_of(const StandIn& stand_in, size_t peer, ByteView packet) const;
  [[nodiscard]] bool has_repeated_news(const StandIn& stand_in) const;
  void follow_replay(StandIn& stand_in, Instant clock);
  [[nodiscard]] bool is_fellow(const Peer& peer) const {
    return stand_in_ && stand_in_->is_fellow(&peer - peers_.data());
  }
  [[nodiscard]] bool may_speak_to(const Peer& peer) const {
    return is_fellow(peer) ? stand_in_->is_fed() : !is_behind_all_ && !is_mute_;
  }
  [[nodiscard]] Instant within_reach_of_fellows(Instant clock) const {
    return stand_in_ ? std::min(clock, stand_in_->furthest_clock_to_show()) : clock;
  }
  void feed_fellows(StandIn& stand_in, const Send& send);
  [[nodiscard]] bool has_news_for_fellow(const Peer& peer, const Snapshot& now) const;
  void hear_feed(StandIn& stand_in, size_t peer, ByteView receipt, Instant least_clock);

  Exchange& exchange_;
  const PlanLayout& layout_;
  Grid grid_;
  std::function<void()> while_stuck_;
  HostTree host_tree_;
  std::optional<PromiseBook> promises_;  // If so, all peers are told the same, at the same time.
  std::vector<Peer> peers_;
  std::vector<uint16_t> peer_by_worker_;
  std::vector<uint16_t> branch_by_worker_;  // The peer that is next on the tree's way to it, if packets ride that.
  bool do_ghosts_ride_the_tree_;
  std::vector<size_t> takers_of_ghosts_;
  WorkerId own_copier_ = kNoWorker;
  size_t ghosts_unseen_ = 0;  // Since it was last called for them.
  Duration least_lookahead_ = kForever;
  std::vector<WorkerState> local_;
  Instant remote_sent_until_ = kNotStarted;
  Instant remote_idle_until_ = kNotStarted;
  // A stand-in skips up to here knowing only the packets for itself, so no other host may follow those skips.
  Instant skips_alone_until_ = kNotStarted;
  uint32_t own_host_;
  uint64_t messages_told_ = 0;
  Instant latest_serial_clock_ = kNotStarted;   // In any message or waybill that it has heard.
  std::vector<HeardSighting> heard_sightings_;  // By topic.
  std::vector<News> own_news_heard_;            // By local worker, as others have passed it back.
  KeptTraffic kept_;
  Instant restored_at_;
  Instant skip_of_fellows_ = kNotStarted;  // The furthest that any of them has made while it was behind all survivors.
  std::optional<StandIn> stand_in_;
  Bytes unforwarded_;  // Until it is fed. Each packet follows its Way.
  bool is_behind_all_ = false;
  bool is_mute_ = false;
  bool has_replayed_ = false;
  bool owes_peers_its_clocks_ = false;
};

}  // namespace simclock::engine
