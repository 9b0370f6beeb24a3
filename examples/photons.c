// photons THICKNESS COUNT
//
// Follows COUNT photons through a slab that scatters and absorbs them, and prints the shares that are reflected and
// transmitted. THICKNESS is in mean free paths. It is an ordinary program: nothing in it knows of roam.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

static const double ALBEDO = 0.95;

int main(int argc, char **argv) {
    if (argc != 3) {
        fputs("usage: photons THICKNESS COUNT\n", stderr);
        return 2;
    }
    double thickness = atof(argv[1]);
    long count = atol(argv[2]), reflected = 0, transmitted = 0;
    srand48(thickness * 1000);

    for (long photon = 0; photon < count; photon++) {
        double depth = 0, direction = 1;
        do {
            depth -= direction * log(1 - drand48());
            direction = 2 * drand48() - 1;
        } while (depth >= 0 && depth <= thickness && drand48() < ALBEDO);
        reflected += depth < 0;
        transmitted += depth > thickness;
    }
    printf("thickness %5.2f  reflected %.8f  transmitted %.8f\n", thickness, (double)reflected / count,
           (double)transmitted / count);
}
