! The volume of a five-dimensional ball by Monte Carlo, with OpenMP. Each batch has a random stream of its own.
program openmp_sphere
  use omp_lib
  implicit none
  integer, parameter :: batches = 200, throws = 600000
  integer(8) :: hits, state
  integer :: batch, throw, axis, threads
  real(8) :: square

  hits = 0
  threads = 0
  !$omp parallel do num_threads(4) schedule(dynamic) private(state, square) reduction(+:hits) reduction(max:threads)
  do batch = 1, batches
    threads = omp_get_num_threads()
    state = 7919_8 * batch
    do throw = 1, throws
      square = 0
      do axis = 1, 5
        state = mod(state * 48271_8, 2147483647_8)
        square = square + (state / 2147483647d0)**2
      end do
      if (square < 1) hits = hits + 1
    end do
  end do
  print *, threads, 'threads, volume', 32d0 * hits / batches / throws
end program
