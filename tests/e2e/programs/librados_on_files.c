// Stands in for librados. An object is a file in $POOL that begins with its version, and a request is answered at once.
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

struct completion {
  void* argument;
  void (*callback)(void*, void*);
  int result;
  uint64_t version;
};

int rados_create(void** cluster, const char* user) { return 0; }
int rados_conf_read_file(void* cluster, const char* file) { return 0; }
int rados_connect(void* cluster) { return 0; }
int rados_ioctx_create(void* cluster, const char* name, void** context) { return 0; }
int rados_aio_get_return_value(struct completion* completion) { return completion->result; }
uint64_t rados_aio_get_version(struct completion* completion) { return completion->version; }
void rados_aio_release(struct completion* completion) { free(completion); }

int rados_aio_create_completion2(void* argument, void (*callback)(void*, void*), struct completion** completion) {
  *completion = malloc(sizeof **completion);
  **completion = (struct completion){argument, callback};
  return 0;
}

static int lock(const char* object, int flags, struct completion* completion) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("POOL"), object);
  const int file = open(path, O_RDWR | flags, 0600);
  flock(file, LOCK_EX);
  pread(file, &completion->version, sizeof completion->version, 0);
  return file;
}

static int answer(int file, int result, struct completion* completion) {
  close(file);
  completion->result = file < 0 ? -ENOENT : result;
  completion->callback(completion, completion->argument);
  return 0;
}

int rados_aio_read(void* context, const char* object, struct completion* completion, char* bytes, size_t size,
                   uint64_t offset) {
  const int file = lock(object, 0, completion);
  return answer(file, (int)pread(file, bytes, size, (off_t)(sizeof completion->version + offset)), completion);
}

int rados_aio_write(void* context, const char* object, struct completion* completion, const char* bytes, size_t size,
                    uint64_t offset) {
  const int file = lock(object, O_CREAT, completion);
  ++completion->version;
  pwrite(file, &completion->version, sizeof completion->version, 0);
  pwrite(file, bytes, size, (off_t)(sizeof completion->version + offset));
  return answer(file, 0, completion);
}
