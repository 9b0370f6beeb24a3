#define POLLED 1
#include "ring-read-time.c"
