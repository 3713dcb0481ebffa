// Preloaded, it gives locks the rules of NFS, with each process as another client.
//
// If the folder that NFS_NOTES names has a file `hold`, a rename of the file named there waits until another process
// has met it: by renaming that file too, or by being refused a lock. A file `pass` lets one such rename by first.
// A file `no-locks` fails every lock on a file, as a mount does whose lock service is down.
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int open_note(const char* name, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("NFS_NOTES"), name);
  return open(path, flags | O_CLOEXEC, 0600);
}

static int has(const char* note) { return close(open_note(note, O_RDONLY)) == 0; }
static int is_first_to_make(const char* note) { return close(open_note(note, O_WRONLY | O_CREAT | O_EXCL)) == 0; }

static int noting_refusal(long result) {
  const int error = errno;
  if (result != 0 && error == EAGAIN && has("held")) {
    is_first_to_make("met");
  }
  errno = error;
  return (int)result;
}

int flock(int file, int how) {
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) {
    return 0;
  }
  if ((how & LOCK_EX) && (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    errno = EBADF;
    return -1;
  }
  return noting_refusal(syscall(SYS_flock, file, how));
}

int fcntl(int file, int command, ...) {
  va_list more;
  va_start(more, command);
  void* argument = va_arg(more, void*);
  va_end(more);
  if (command != F_OFD_SETLK) {
    return (int)syscall(SYS_fcntl, file, command, argument);
  }
  if (has("no-locks")) {
    errno = ENOLCK;
    return -1;
  }
  return noting_refusal(syscall(SYS_fcntl, file, command, argument));
}

int rename(const char* from, const char* to) {
  char name[NAME_MAX] = "";
  const int note = open_note("hold", O_RDONLY);
  const int is_held = read(note, name, sizeof name - 1) > 0 && strstr(from, name) != NULL &&
                      !(has("pass") && is_first_to_make("passed"));
  close(note);
  if (is_held && is_first_to_make("held")) {
    while (!has("met")) {
      usleep(1000);
    }
  }
  const int result = (int)syscall(SYS_rename, from, to);
  const int error = errno;
  if (is_held) {
    is_first_to_make("met");
  }
  errno = error;
  return result;
}
