#include "cluster/coordinator/sent_sources.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/error.h"
#include "base/on_exit.h"
#include "cluster/store/disk.h"
#include "cluster/store/sent_store.h"
#include "guest/sent_file.h"

namespace simclock::cluster {
namespace {

// Nothing interrupts a call to a mount whose server is gone, so a thread is risked on it.
bool answers_soon(const std::string& path) try {
  constexpr Duration kPatience = 2s;
  std::packaged_task<void()> look([path] {
    if (const int file = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC); file >= 0) {
      char first = 0;
      std::ignore = pread(file, &first, 1, 0);
      close(file);
    }
  });
  const std::future<void> done = look.get_future();
  std::thread(std::move(look)).detach();
  return done.wait_for(kPatience) == std::future_status::ready;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

SentSources::SentSources(const Setup& setup, const AddressBook& address_book)
    : address_book_(address_book), first_run_(address_book.run), paths_(sources_of_sent_files(setup)) {}

size_t SentSources::count() const {
  return 1 + address_book_.addresses.size() * (address_book_.run == first_run_ ? 1 : 2);
}

void SentSources::read_from(HostId host, const std::string& run, const ContentId& id, const OnData& on_data,
                            const std::stop_token& stop) const {
  constexpr int kRestPerWait = 20;
  // The host is to blame only for the time in which it was awaited, and not for the taker's.
  WallTime awaited_since = WallClock::now();
  if (const std::scoped_lock lock(rests_->mutex); awaited_since < rests_->until[host]) {
    return;
  }
  uint64_t offset = 0;
  const auto on_chunk = [&](ByteView chunk) {
    const OnExit taken([&] { awaited_since = WallClock::now(); });
    on_data(std::exchange(offset, offset + chunk.size()), chunk);
  };
  AddressBook address_book = address_book_;
  address_book.run = run;
  try {
    RemoteFiles(std::move(address_book)).read(host, {sent_file_name(id), 0, id.size}, on_chunk, stop);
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
    if (source > 0) {
      const size_t hosts = address_book_.addresses.size();
      read_from((source - 1) % hosts, source <= hosts ? address_book_.run : first_run_, id, hand_over, stop);
    } else if (const uint64_t size = stamp_of(path->second).value_or(FileStamp{}).size;
               size == id.size || size == guest::kept_size_of(id)) {  // A packed image has its sums.
      for_each_data(FileDescriptor::open(path->second, O_RDONLY), id.size, hand_over);
    }
  } catch (const std::runtime_error&) {
    if (is_taking) {
      throw;
    }
  }
}

void SentSources::copy(const ContentId& id, const FileDescriptor& into) const {
  const auto path = paths_.find(id);
  if (path != paths_.end() && !rests_->originals_are_slow && !answers_soon(path->second)) {
    rests_->originals_are_slow = true;
  }
  // The only host that has it may have been silent for just a moment.
  constexpr size_t kRounds = 2;
  std::vector<size_t> sources;
  for (size_t tries = 0; tries < kRounds * count(); ++tries) {
    sources.push_back(tries % count());
  }
  if (rests_->originals_are_slow) {
    std::stable_partition(sources.begin(), sources.end(), [](size_t source) { return source > 0; });
  }
  for (const size_t source : sources) {
    check_call(ftruncate(into.get(), 0), "cannot empty a guest's file");
    check_call(ftruncate(into.get(), static_cast<off_t>(id.size)), "cannot set the size of a guest's file");
    ContentSummer summer;
    read(source, id, [&](uint64_t offset, ByteView bytes) {
      if (!is_all_zeros(bytes)) {
        summer.add(offset, bytes);
        into.seek(offset);
        into.write_all(bytes);
      }
    });
    if (summer.finish(id.size) == id) {
      return;
    }
  }
  throw std::runtime_error(describe_lost(id));
}

std::string SentSources::describe_lost(const ContentId& id) const {
  const auto path = paths_.find(id);
  return fmt::format("{} has changed or gone since the run began, and no host that answers has a sound copy",
                     path == paths_.end() ? sent_file_name(id) : path->second);
}

}  // namespace simclock::cluster
