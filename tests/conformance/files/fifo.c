#include "files.h"

int main(void) {
  CHECK_EQ(mkfifo("fifo", 0600), 0);
  CHECK(S_ISFIFO(status_of("fifo").st_mode));
  CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
  const pid_t writer = fork();
  if (writer == 0) {
    sleep_ms(20);
    put_file("fifo", "through");
    return 0;
  }
  CHECK_TEXT(text_of("fifo"), "through");
  CHECK_EQ(wait_for(writer), 0);
  CHECK_ERRNO(lseek(open_or_fail("fifo", O_RDWR), 0, SEEK_SET), ESPIPE);
}
