#include "cluster/agent/file_server.h"

#include <poll.h>

#include "base/error.h"
#include "cluster/agent/file_answer.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/stall_watch.h"
#include "cluster/transport/reassurer.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr size_t kReadersForARun = 6;
constexpr int kStepsInATurn = 8;
constexpr Duration kLongestCut = 10min;

}  // namespace

struct FileServer::Call {
  Call(std::unique_ptr<Channel> channel, const std::filesystem::path& folder, Duration patience)
      : folder(folder), patience(patience), watch(folder), channel(std::move(channel)) {}

  std::filesystem::path folder;
  Duration patience;
  StallWatch watch;
  WallTime reassure_at;
  std::optional<FileAnswer> answer;  // The reader's, while it has one.

  std::mutex mutex;  // For the rest. It is never held while waiting.
  std::unique_ptr<Channel> channel;
  WallTime progressed_at;
  bool has_reader = false;
  std::exception_ptr failure;
};

FileServer::FileServer() : readers_(std::max(kReadersForARun, cores_for_copying())) {}

FileServer::~FileServer() = default;

void FileServer::add(std::unique_ptr<Channel> channel, const std::filesystem::path& run_folder, Duration patience) {
  break_when_cut_off(channel->descriptor(), kLongestCut);
  const std::scoped_lock lock(mutex_);
  added_.emplace_back(std::move(channel), run_folder, patience);
  bell_.ring();
}

void FileServer::serve() {
  std::list<Call> calls;
  while (true) {
    bell_.silence();
    {
      const std::scoped_lock lock(mutex_);
      calls.splice(calls.end(), added_);
    }
    std::vector<pollfd> wanted{bell_.watch()};
    Duration rest = kLongestCut;
    calls.remove_if([&](Call& call) {
      try {
        if (const short event = tend(call)) {
          wanted.push_back({call.channel->descriptor(), event});
        } else {
          rest = std::clamp<Duration>(call.reassure_at - WallClock::now(), 0s, rest);
        }
        return false;
      } catch (const std::exception&) {
        return true;  // The caller sees the connection close.
      }
    });
    poll(wanted.data(), wanted.size(), rest / 1ms + 1);
  }
}

short FileServer::tend(Call& call) {
  const std::scoped_lock lock(call.mutex);
  if (call.failure) {
    std::rethrow_exception(call.failure);
  }
  if (!call.has_reader) {
    if (!call.channel->flush()) {
      return POLLOUT;
    }
    call.channel->throw_if_broken();
    if (!call.answer || call.answer->is_complete()) {
      const auto request = call.channel->take_message();
      if (!request) {
        return POLLIN;
      }
      call.answer.emplace(call.folder, from_wire<ReadRequest>(*request));
      call.reassure_at = WallClock::now() + time_between_reassurances(call.patience);
    }
    readers_.post(call.folder, [this, &call] { read_for(call); });
    call.has_reader = true;
    call.progressed_at = WallClock::now();
  }
  if (const WallTime now = WallClock::now(); now >= call.reassure_at) {
    call.reassure_at = now + time_between_reassurances(call.patience);
    if (!call.watch.look_at_disk_waits(now) && now < call.progressed_at + kTimeToAnswer) {
      call.channel->reassure();
    }
  }
  return 0;
}

void FileServer::read_for(Call& call) {
  std::exception_ptr failure;
  try {
    bool has_room = true;
    for (int step = 0; step < kStepsInATurn && has_room && call.answer && !call.answer->is_complete(); ++step) {
      call.answer->go_on([&](ByteView chunk) {
        const std::scoped_lock lock(call.mutex);
        call.channel->send(chunk);
        has_room = call.channel->flush();
        call.progressed_at = WallClock::now();
      });
    }
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  const std::scoped_lock lock(call.mutex);
  call.failure = failure;
  call.has_reader = false;
  bell_.ring();
}

}  // namespace simclock::cluster
