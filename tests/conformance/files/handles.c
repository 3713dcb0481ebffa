// A handle opens its file under any later name, and goes stale with it.
// guest-options: --root
// guest-only: it needs root, and a file system that can be exported

#include "files.h"

union Handle {
  struct file_handle head;
  char room[MAX_HANDLE_SZ + sizeof(struct file_handle)];
};

static void take(const char* path, union Handle* handle) {
  int mount = 0;
  handle->head.handle_bytes = 0;
  CHECK_ERRNO(name_to_handle_at(AT_FDCWD, path, &handle->head, &mount, 0), EOVERFLOW);
  CHECK_EQ(name_to_handle_at(AT_FDCWD, path, &handle->head, &mount, 0), 0);
}

int main(void) {
  union Handle file;
  union Handle folder;
  CHECK_EQ(mkdir("folder", 0755), 0);
  put_file("file", "kept");
  take("file", &file);
  take("folder", &folder);
  CHECK_EQ(rename("file", "folder/moved"), 0);

  char text[8] = {0};
  const int fd = open_by_handle_at(AT_FDCWD, &file.head, O_RDONLY);
  CHECK_EQ(read(fd, text, sizeof text), 4);
  CHECK_TEXT(text, "kept");
  close(fd);
  CHECK_ERRNO(open_by_handle_at(AT_FDCWD, &file.head, O_DIRECTORY), ENOTDIR);
  CHECK_EQ(unlinkat(open_by_handle_at(AT_FDCWD, &folder.head, O_PATH), "moved", 0), 0);
  CHECK_ERRNO(open_by_handle_at(AT_FDCWD, &file.head, O_RDONLY), ESTALE);
  CHECK_EQ(setuid(1000), 0);
  CHECK_ERRNO(open_by_handle_at(AT_FDCWD, &folder.head, O_RDONLY), EPERM);
}
