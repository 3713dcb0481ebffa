// guest-only: it expects the fixed CPU model
#include "cpu_model.h"

int main(void) {
  check_cpu_model();
  return 0;
}
