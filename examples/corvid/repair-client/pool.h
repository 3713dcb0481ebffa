#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <string>

namespace corvid {

// Prints the complaint and ends the program with status 1, from any thread.
[[noreturn]] void fail(const std::string& complaint);

// A pool of the Ceph cluster that /etc/ceph/ceph.conf names. No request waits for another, and any error is fatal.
class Pool {
 public:
  // It is called on a thread of librados, with the object's version after the request and the bytes that were read.
  using Answered = std::function<void(uint64_t version, std::span<const char> bytes)>;

  explicit Pool(const char* name);

  void read(uint64_t object, uint64_t offset, size_t most_bytes, Answered answered);
  void write(uint64_t object, uint64_t offset, std::span<const char> bytes, Answered answered);
  void await_all_but(size_t requests);

 private:
  struct Request;

  Request* begin(uint64_t object, size_t room, Answered answered);
  static void complete(void* completion, void* request);

  void* context_ = nullptr;
  std::mutex mutex_;
  std::condition_variable has_answer_;
  size_t unanswered_ = 0;
};

}  // namespace corvid
