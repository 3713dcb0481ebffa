// Passes the widest vector that it was built for to a library, whose resolver clears the upper halves of the registers,
// as a C library that is built for x86-64-v3 does. It prints their sum at the first call, and at the second.
#include <stdio.h>

typedef double vector __attribute__((vector_size(__BIGGEST_ALIGNMENT__)));
enum { LANES = sizeof(vector) / sizeof(double) };

#ifdef LIBRARY
static double add_lanes(vector values) {
  double sum = 0;
  for (int lane = 0; lane < LANES; ++lane) {
    sum += values[lane];
  }
  return sum;
}

static void* choose(void) {
  asm volatile("vzeroupper");
  return (void*)add_lanes;
}

double sum_of(vector values) __attribute__((ifunc("choose")));
#else
double sum_of(vector values);

int main(void) {
  const double first = sum_of((vector){0} + 1);
  printf("%g %g\n", first, sum_of((vector){0} + 1));
}
#endif
