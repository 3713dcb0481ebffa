#pragma once

// What a way of splitting a run is expected to cost, in wall seconds for each simulated second. A load is in
// core-seconds for each simulated second.

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace simclock::engine::cost {

// Until a guest has been measured it is taken to be like one of a busy key-value service.
inline constexpr double kAssumedPacketsOfAGuest = 1750;
inline constexpr uint64_t kAssumedGuestBytes = 12'000'000;

// Fewer start on as many workers as that load is worth, which is one unless they are far apart.
inline constexpr size_t kGuestsWorthAWideStart = 16;

// A few local hosts are there for a second copy. More are there to try out a cluster, and talk as its hosts would.
inline constexpr size_t kMostHostsToShareMemory = 4;

// What a packet costs: the guest that it wakes; a port where ways meet, and one that it only passes through; and the
// two relays, if it goes between hosts.
inline constexpr double kWakeUpSeconds = 12e-6;
inline constexpr double kMergingHopSeconds = 0.2e-6;
inline constexpr double kPassingHopSeconds = 0.03e-6;
// What it costs a relay to write a message and to read one, and how often it tells a neighbour its clocks.
inline constexpr double kMessageSeconds = 20e-6;
inline constexpr double kMessagesInALookahead = 2.5;
inline constexpr double kRelayedPacketSeconds = 3e-6;
// To write a packet's ghost for one host, and to read it there.
inline constexpr double kGhostSeconds = 0.15e-6;

// The workers, or hosts, that hold each other back most.
struct Coupling {
  Duration lookahead = kForever;
  size_t parts = 1;  // The most that are all about that near to each other.
};

// A lookahead counts as "about" the least one up to this many times it.
inline constexpr int kNearFactor = 2;

// Workers that are this near wait for each other more often than they could sleep and be woken.
constexpr bool is_tight(Duration lookahead) { return lookahead < 100us; }

// One host's workers.
struct Crew {
  uint32_t cores = 1;
  // That workers can have to themselves. A tight cut needs those, since a stranger's time slice is many lookaheads.
  uint32_t quiet_cores = cores;
  double relay_load = 0;
  bool has_far_peers = false;  // That cannot share its memory, so that its relay keeps wanting a core.
  size_t workers = 0;
  double busiest = 0;
  double total = 0;

  void add_worker(double load);
};

double on_one_host(const Crew& crew, Coupling workers);
// From one host's workers to another's.
double flight_seconds(Duration round_trip);
// What waiting for messages adds to the slowest host's own slowdown.
double between_hosts(Coupling near, size_t hosts, Duration round_trip);

// The slowdown, with a surcharge on each doubling of the hosts or workers for their extra moving parts. The least is
// chosen.
double rating(double slowdown, size_t parts);

}  // namespace simclock::engine::cost
