#include "cluster/coordinator/hosts/sent_sources.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/on_exit.h"
#include "cluster/coordinator/hosts/risky_reading.h"
#include "cluster/store/disk.h"
#include "cluster/store/sent_store.h"
#include "cluster/transport/file_stream.h"
#include "guest/sent_file.h"

namespace simclock::cluster {
namespace {

constexpr Duration kPatienceWithOriginal = 2s;
constexpr Duration kLastPatienceWithOriginal = 60s;

void read_original(const std::string& path, const ContentId& id, const OnData& on_data) {
  // A packed image has its sums.
  if (const uint64_t size = stamp_of(path).value_or(FileStamp{}).size;
      size == id.size || size == guest::kept_size_of(id)) {
    for_each_data(FileDescriptor::open(path, O_RDONLY), id.size, on_data);
  }
}

}  // namespace

SentSources::SentSources(const Setup& setup, const AddressBook& address_book)
    : address_book_(address_book),
      first_run_(address_book.run),
      paths_(sources_of_sent_files(setup)),
      strong_ids_(strong_ids_in(setup.bundle)) {}

size_t SentSources::count() const {
  return 2 + address_book_.addresses.size() * (address_book_.run == first_run_ ? 1 : 2);
}

void SentSources::read_from(HostId host, const std::string& run, const ContentId& id, const OnData& on_data,
                            const std::stop_token& stop) const {
  constexpr int kRestPerWait = 20;
  // The host is to blame only for the time in which it was awaited, and not for the taker's.
  WallTime awaited_since = WallClock::now();
  if (const std::scoped_lock lock(rests_->mutex); awaited_since < rests_->until[host]) {
    return;
  }
  const auto on_chunk = [&](ByteView chunk) {
    const OnExit taken([&] { awaited_since = WallClock::now(); });
    take_placed_chunk(chunk, on_data);
  };
  AddressBook address_book = address_book_;
  address_book.run = run;
  try {
    RemoteFiles(std::move(address_book))
        .read(host, {.name = sent_file_name(id), .length = id.size, .omits_zeros = true}, on_chunk, stop);
    const std::scoped_lock lock(rests_->mutex);
    rests_->failed_last.erase(host);
  } catch (const NetworkError&) {
    const std::scoped_lock lock(rests_->mutex);
    if (!rests_->failed_last.insert(host).second) {
      rests_->until[host] = WallClock::now() + kRestPerWait * (WallClock::now() - awaited_since);
    }
    throw;
  }
}

void SentSources::read(size_t source, const ContentId& id, const OnData& on_data, const std::stop_token& stop) const {
  const auto path = paths_.find(id);
  if (path == paths_.end()) {
    return;
  }
  // A source that fails has given too little, which the taker finds out. The taker's own failure is passed on.
  bool is_taking = false;
  const auto hand_over = [&](uint64_t offset, ByteView bytes) {
    is_taking = true;
    on_data(offset, bytes);
    is_taking = false;
  };
  try {
    const bool is_last = source + 1 == count();
    if (source > 0 && !is_last) {
      const size_t hosts = address_book_.addresses.size();
      read_from((source - 1) % hosts, source <= hosts ? address_book_.run : first_run_, id, hand_over, stop);
    } else if (is_last || !rests_->originals_are_slow) {
      rests_->originals_are_slow = !read_at_risk(std::bind_front(read_original, path->second, id), hand_over,
                                                 is_last ? kLastPatienceWithOriginal : kPatienceWithOriginal, stop);
    }
  } catch (const std::runtime_error&) {
    if (is_taking) {
      throw;
    }
  }
}

void SentSources::copy(const ContentId& id, const FileDescriptor& into) const {
  // The only host that has it may have been silent for just a moment.
  constexpr size_t kRounds = 2;
  for (size_t tries = 0; tries < kRounds * count(); ++tries) {
    check_call(ftruncate(into.get(), 0), "cannot empty a guest's file");
    check_call(ftruncate(into.get(), static_cast<off_t>(id.size)), "cannot set the size of a guest's file");
    ContentSummer summer;
    TwinCheck check(strong_ids_, id);
    read(tries % count(), id, [&](uint64_t offset, ByteView bytes) {
      if (!is_all_zeros(bytes)) {
        summer.add(offset, bytes);
        check.add(offset, bytes);
        into.seek(offset);
        into.write_all(bytes);
      }
    });
    if (summer.finish(id.size) == id && check.passes()) {
      return;
    }
  }
  throw std::runtime_error(describe_lost(id));
}

std::string SentSources::describe_lost(const ContentId& id) const {
  const auto path = paths_.find(id);
  return fmt::format("{} {}, and no host that answers has a sound copy",
                     path == paths_.end() ? sent_file_name(id) : path->second,
                     rests_->originals_are_slow ? "cannot be read, since its file system does not answer"
                                                : "has changed or gone since the run began");
}

}  // namespace simclock::cluster
