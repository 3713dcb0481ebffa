#include <immintrin.h>
#include <stdio.h>
#ifdef LIBRARY
double sum(__m512d numbers) { return _mm512_reduce_add_pd(numbers); }
#else
double sum(__m512d numbers);
int main(void) { printf("%g", sum(_mm512_set1_pd(1))); }
#endif
