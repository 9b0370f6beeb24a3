// A launcher starts copies of threads_point.
#include "work.h"

int main(int argc, char **argv) {
    launch(size_from(argc, argv), "./threads_point");
}
