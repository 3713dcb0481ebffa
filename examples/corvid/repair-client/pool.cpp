#include "pool.h"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <memory>
#include <system_error>
#include <vector>

namespace corvid {
namespace {

// librados comes from the guest's image, so that building simclock needs none of Ceph's packages.
template <class Function>
void bind(Function*& function, const char* name) {
  void* library = dlopen("librados.so.2", RTLD_LAZY);
  function = reinterpret_cast<Function*>(library == nullptr ? nullptr : dlsym(library, name));
  if (function == nullptr) {
    fail(dlerror());
  }
}

struct Librados {
  Librados() {
    bind(create, "rados_create");
    bind(read_settings, "rados_conf_read_file");
    bind(connect, "rados_connect");
    bind(open_pool, "rados_ioctx_create");
    bind(create_completion, "rados_aio_create_completion2");
    bind(read, "rados_aio_read");
    bind(write, "rados_aio_write");
    bind(result_of, "rados_aio_get_return_value");
    bind(version_of, "rados_aio_get_version");
    bind(release, "rados_aio_release");
  }

  int (*create)(void** cluster, const char* user);
  int (*read_settings)(void* cluster, const char* file);
  int (*connect)(void* cluster);
  int (*open_pool)(void* cluster, const char* name, void** context);
  int (*create_completion)(void* argument, void (*callback)(void* completion, void* argument), void** completion);
  int (*read)(void* context, const char* object, void* completion, char* bytes, size_t size, uint64_t offset);
  int (*write)(void* context, const char* object, void* completion, const char* bytes, size_t size, uint64_t offset);
  int (*result_of)(void* completion);
  uint64_t (*version_of)(void* completion);
  void (*release)(void* completion);
};

const Librados& librados() {
  static const Librados kFunctions;
  return kFunctions;
}

size_t checked(int result, const std::string& subject) {
  if (result < 0) {
    fail(subject + ": " + std::generic_category().message(-result));
  }
  return result;
}

}  // namespace

void fail(const std::string& complaint) {
  std::fflush(stdout);
  std::fprintf(stderr, "corvid-repair-client: %s\n", complaint.c_str());
  std::_Exit(1);
}

struct Pool::Request {
  Pool* pool;
  std::string object;
  std::vector<char> room;
  Answered answered;
  void* completion = nullptr;
};

Pool::Pool(const char* name) {
  void* cluster = nullptr;
  checked(librados().create(&cluster, nullptr), "cannot start librados");
  checked(librados().read_settings(cluster, nullptr), "cannot read ceph.conf");
  checked(librados().connect(cluster), "cannot reach Ceph");
  checked(librados().open_pool(cluster, name, &context_), std::string("cannot open the pool ") + name);
}

void Pool::read(uint64_t object, uint64_t offset, size_t most_bytes, Answered answered) {
  Request* request = begin(object, most_bytes, std::move(answered));
  checked(
      librados().read(context_, request->object.c_str(), request->completion, request->room.data(), most_bytes, offset),
      "cannot begin a read");
}

void Pool::write(uint64_t object, uint64_t offset, std::span<const char> bytes, Answered answered) {
  const Request* request = begin(object, 0, std::move(answered));
  checked(librados().write(context_, request->object.c_str(), request->completion, bytes.data(), bytes.size(), offset),
          "cannot begin a write");
}

void Pool::await_all_but(size_t requests) {
  std::unique_lock lock(mutex_);
  has_answer_.wait(lock, [&] { return unanswered_ <= requests; });
}

Pool::Request* Pool::begin(uint64_t object, size_t room, Answered answered) {
  auto* request = new Request{this, "object-" + std::to_string(object), std::vector<char>(room), std::move(answered)};
  checked(librados().create_completion(request, complete, &request->completion), "cannot begin a request");
  const std::scoped_lock lock(mutex_);
  ++unanswered_;
  return request;
}

void Pool::complete(void* completion, void* request) {
  const std::unique_ptr<Request> done(static_cast<Request*>(request));
  const size_t size = checked(librados().result_of(completion), done->object);
  done->answered(librados().version_of(completion), std::span(done->room).first(size));
  librados().release(completion);
  const std::scoped_lock lock(done->pool->mutex_);
  --done->pool->unanswered_;
  done->pool->has_answer_.notify_one();
}

}  // namespace corvid
