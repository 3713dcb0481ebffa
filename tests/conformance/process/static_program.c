// A static program keeps the same time as the dynamic shell that it starts, and which starts it again.
// link-options: -static
#include "check.h"

int main(int count, char** arguments) {
  if (count > 1) {
    sleep_ms(20);
    return now_ns() < atoll(arguments[1]) + 20 * MS;
  }
  int64_t start = now_ns();
  char command[4096];
  snprintf(command, sizeof command, "'%s' %lld && sleep 0.01", arguments[0], (long long)start);
  CHECK_EQ(system(command), 0);
  CHECK(now_ns() - start >= 30 * MS && now_ns() - start < 35 * MS + slack_ns());
}
