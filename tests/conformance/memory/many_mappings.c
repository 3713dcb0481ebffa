// Guests that each have a fair share of mappings may together have more than one host process can hold.
// guest-options: --copies 12
#include "pages.h"

#define COUNT 6000

int main(void) {
  char* memory = map_pages(COUNT);
  memory[PAGE] = 1;
  for (int page = 0; page < COUNT; page += 2) {
    CHECK_EQ(mprotect(memory + page * PAGE, PAGE, PROT_READ), 0);
    if (page % 200 == 0) {
      sleep_ms(1);
    }
  }
  sleep_ms(10);
  CHECK_EQ(++memory[PAGE], 2);
  return 0;
}
