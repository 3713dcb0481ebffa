// guest-only: Python must accept its compiled library, though guests do not see the host's file times
#include <glob.h>

#include "files.h"

int main(void) {
  glob_t found;
  CHECK_EQ(glob("/usr/lib/python3*/__pycache__/os.*[0-9].pyc", 0, NULL, &found), 0);
  uint32_t source_time = 0;
  CHECK_EQ(pread(open_or_fail(found.gl_pathv[0], O_RDONLY), &source_time, sizeof source_time, 8), sizeof source_time);
  memcpy(strstr(found.gl_pathv[0], "__pycache__"), "os.py", sizeof "os.py");
  CHECK_EQ(source_time, status_of(found.gl_pathv[0]).st_mtime);
}
