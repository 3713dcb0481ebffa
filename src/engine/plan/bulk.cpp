#include "engine/plan/bulk.h"

#include <algorithm>

namespace simclock::engine {
namespace {

constexpr double kFetchedBytesPerSecond = 1.25e8;  // A gigabit.
constexpr double kRestoredBytesPerSecond = 3e8;    // By each worker.
// A host gives up its guests a little above this, and the next would do the same.
constexpr double kFull = 0.85;
constexpr double kSurchargeOfALastResort = 1e9;
constexpr double kSteepestFill = 0.97;

double share_of(uint64_t bytes, uint64_t room) { return room == 0 ? 0 : static_cast<double>(bytes) / room; }

uint64_t bytes_to_fetch(const Bulk& guests, uint32_t host) {
  const auto there = guests.stored_on.find(host);
  return guests.stored_bytes - (there == guests.stored_on.end() ? 0 : there->second);
}

}  // namespace

Bulk& Bulk::operator+=(const Bulk& other) {
  memory_bytes += other.memory_bytes;
  disk_bytes += other.disk_bytes;
  image_bytes += other.image_bytes;
  stored_bytes += other.stored_bytes;
  for (const auto& [host, bytes] : other.stored_on) {
    stored_on[host] += bytes;
  }
  last_host = last_host ? last_host : other.last_host;
  return *this;
}

double fill_of(const ChosenHost& host, std::initializer_list<const Bulk*> guests) {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t arriving_bytes = 0;
  for (const Bulk* bulk : guests) {
    const uint64_t file_bytes = bulk->image_bytes - std::min(bulk->memory_bytes, bulk->image_bytes);
    memory_bytes += bulk->memory_bytes;
    disk_bytes += bulk->disk_bytes;
    arriving_bytes += file_bytes + bytes_to_fetch(*bulk, host.index);
  }
  return std::max({share_of(memory_bytes, host.memory_bytes), share_of(disk_bytes, host.disk_bytes),
                   share_of(arriving_bytes, host.free_disk_bytes)});
}

double surcharge_for_fill(double fill, bool must_fit) {
  if (must_fit && fill > kFull) {
    return kSurchargeOfALastResort * fill;
  }
  return std::max(fill, 1.0) * (1 - kComfortableFill) / (1 - std::clamp(fill, kComfortableFill, kSteepestFill));
}

double seconds_to_fetch(const Bulk& guests, uint32_t host) {
  return bytes_to_fetch(guests, host) / kFetchedBytesPerSecond;
}

double seconds_to_restore(const Bulk& guests, uint32_t host, size_t workers) {
  return seconds_to_fetch(guests, host) + guests.image_bytes / (kRestoredBytesPerSecond * workers);
}

}  // namespace simclock::engine
