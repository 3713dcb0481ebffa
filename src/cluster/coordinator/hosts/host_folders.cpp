#include "cluster/coordinator/hosts/host_folders.h"

#include <fcntl.h>

#include <mutex>

#include "base/parallel.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/file_answer.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/store/file_store.h"
#include "cluster/store/parity.h"
#include "cluster/transport/file_stream.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr int kFailuresToGiveUpAHost = 2;
// Hosts that answer only small requests would else call each other back for ever.
constexpr size_t kRecallsForEachHost = 2;
// Small files lie side by side, and each request costs a round trip.
constexpr uint64_t kBytesReadAhead = 256 << 10;
// Reading ahead is earned by what is used, so no order of reading can multiply the traffic by much.
constexpr uint64_t kReadAheadPerByte = 2;
constexpr size_t kMostWindows = 8;

}  // namespace

HostFolders::HostFolders(AddressBook address_book, std::filesystem::path results, const Hosts& hosts)
    : address_book_(std::move(address_book)), results_(std::move(results)), hosts_(hosts) {}

std::filesystem::path HostFolders::local_folder(HostId host) const {
  return run_folder(LocalAgents::data_folder(results_, host), address_book_.run);
}

bool HostFolders::try_host(HostId host, const std::function<void()>& call) const {
  if (const std::scoped_lock lock(mutex_); given_up_.contains(host)) {
    return false;
  }
  for (int failures = 0; failures < kFailuresToGiveUpAHost;) {
    try {
      call();
      const std::scoped_lock lock(mutex_);
      answering_.insert(host);
      return true;
    } catch (const NetworkError&) {
      ++failures;
    } catch (const std::system_error& error) {
      note_error(host, error.what());  // A local host's disk.
      return false;
    }
  }
  give_up(host);
  return false;
}

void HostFolders::give_up(HostId host) const {
  const std::scoped_lock lock(mutex_);
  if (answering_.erase(host) > 0 && !given_up_.empty() && recalls_ < kRecallsForEachHost * hosts_.size()) {
    given_up_.clear();
    ++recalls_;
  }
  given_up_.insert(host);
}

void HostFolders::note_error(HostId host, const std::string& error) const {
  const std::scoped_lock lock(mutex_);
  read_errors_.try_emplace(host, error);
}

std::map<HostId, std::string> HostFolders::read_errors() const {
  const std::scoped_lock lock(mutex_);
  return read_errors_;
}

Hosts HostFolders::out_of_reach() const {
  const std::scoped_lock lock(mutex_);
  return given_up_;
}

uint64_t HostFolders::recalls() const {
  const std::scoped_lock lock(mutex_);
  return recalls_;
}

std::multimap<std::string, HostFolders::Copy> HostFolders::list() const {
  std::vector<std::pair<HostId, Inventory>> answers;
  for (const HostId host : hosts_) {
    answers.push_back({host, {}});
  }
  in_parallel(answers.size(), address_book_.is_local ? 1 : answers.size(), [&](size_t item, size_t) {
    const HostId host = answers[item].first;
    try_host(host, [&] {
      FolderAnswer answer = address_book_.is_local ? FolderAnswer{FileStore(local_folder(host)).final_files()}
                                                   : hear<FolderAnswer>(*address_book_.call(host, FolderCall{}, {}),
                                                                        {address_book_.host_timeout});
      if (answer.refusal) {
        note_error(host, *answer.refusal);
      }
      answers[item].second = std::move(answer.files);
    });
  });
  std::multimap<std::string, Copy> copies;
  for (const bool mends : {false, true}) {
    for (const auto& [host, inventory] : mends || address_book_.is_local ? answers : decltype(answers){}) {
      for (const auto& [name, length] : inventory) {
        copies.emplace(std::filesystem::path(name).filename(), Copy{host, name, length, mends});
      }
    }
  }
  return copies;
}

std::vector<HostFolders::Copy> HostFolders::copies_everywhere(const std::string& name, uint64_t length) const {
  std::vector<Copy> copies;
  for (const HostId host : hosts_) {
    copies.push_back({host, name, length});
  }
  return copies;
}

bool HostFolders::Reader::read_local(const Copy& copy, uint64_t offset, MutableByteView bytes) const {
  const std::filesystem::path folder = folders_.local_folder(copy.host);
  if (copy.mends) {
    return read_mended(folder, copy.name, offset, bytes.size(),
                       [to = bytes.data()](ByteView chunk) mutable { to = copy_bytes(chunk, to); });
  }
  const auto file = FileDescriptor::open(folder / copy.name, O_RDONLY);
  file.seek(offset);
  return file.read_fully(bytes) == bytes.size();
}

bool HostFolders::Reader::read_remote(const Copy& copy, uint64_t offset, MutableByteView bytes) {
  const auto ask = [&](MutableByteView room) {
    return remote_.read(copy.host, {copy.name, offset, room.size()},
                        [to = room.data()](ByteView chunk) mutable { to = copy_bytes(chunk, to); }, {});
  };
  if (bytes.size() >= kBytesReadAhead) {
    return ask(bytes);
  }
  const auto found = std::ranges::find_if(windows_, [&](const Window& each) {
    return each.host == copy.host && each.name == copy.name && each.offset <= offset &&
           offset + bytes.size() <= each.offset + each.bytes.size();
  });
  read_ahead_allowance_ += kReadAheadPerByte * bytes.size();
  const uint64_t length = std::min({kBytesReadAhead, bytes.size() + read_ahead_allowance_, copy.length - offset});
  if (found != windows_.end()) {
    windows_.splice(windows_.begin(), windows_, found);
  } else if (Bytes ahead(length); ask(ahead)) {
    read_ahead_allowance_ -= length - bytes.size();
    windows_.push_front({copy.host, copy.name, offset, std::move(ahead)});
    windows_.resize(std::min(windows_.size(), kMostWindows));
  } else {
    return ask(bytes);
  }
  copy_bytes(ByteView(windows_.front().bytes).subspan(offset - windows_.front().offset, bytes.size()), bytes.data());
  return true;
}

bool HostFolders::Reader::read_data(const Copy& copy, const OnData& on_data) {
  const ReadRequest request{.name = copy.name, .length = copy.length, .omits_zeros = true};
  bool is_whole = true;
  uint64_t taken_until = 0;
  std::exception_ptr failure;
  const auto take = [&](ByteView chunk) {
    is_whole = !chunk.empty();
    take_placed_chunk(chunk, [&](uint64_t offset, ByteView bytes) {
      try {
        on_data(offset, bytes);
      } catch (const std::system_error&) {
        failure = std::current_exception();  // It is not the host's.
        throw;
      }
      taken_until = offset + bytes.size();
    });
  };
  const bool has_answered = folders_.try_host(copy.host, [&] {
    ReadRequest rest = request;
    rest.offset = taken_until;
    rest.length -= taken_until;
    if (!folders_.address_book_.is_local) {
      is_whole = remote_.read(copy.host, rest, take, {});
      return;
    }
    for (FileAnswer answer(folders_.local_folder(copy.host), rest); !answer.is_complete();) {
      answer.go_on(take);
    }
  });
  if (failure) {
    std::rethrow_exception(failure);
  }
  return has_answered && is_whole;
}

bool HostFolders::Reader::read(const Copy& copy, uint64_t offset, MutableByteView bytes) {
  bool is_read = false;
  return offset <= copy.length && bytes.size() <= copy.length - offset && folders_.try_host(copy.host, [&] {
    is_read = folders_.address_book_.is_local ? read_local(copy, offset, bytes) : read_remote(copy, offset, bytes);
  }) && is_read;
}

}  // namespace simclock::cluster
