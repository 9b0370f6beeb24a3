// A launcher starts copies of the program that $POINT names.
#include "work.h"

int main(int argc, char **argv) {
    launch(size_from(argc, argv), getenv("POINT") ?: "");
}
