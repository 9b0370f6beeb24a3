! The two-dimensional Ising model by Metropolis' method, through the Fortran runtime's random numbers and file I/O.
program ising
  implicit none
  integer, parameter :: side = 64, sweeps = 1500
  integer :: spins(0:side - 1, 0:side - 1), step, sweep, i, j, field, unit, seed_size
  real(8) :: temperature, chance, magnetisation

  call random_seed(size=seed_size)
  call random_seed(put=[(i, i=1, seed_size)])
  open (newunit=unit, status='scratch', form='unformatted')
  do step = 1, 6
    temperature = 1.8d0 + 0.15d0*step
    spins = 1
    magnetisation = 0
    do sweep = 1, sweeps
      do j = 0, side - 1
        do i = 0, side - 1
          field = spins(modulo(i + 1, side), j) + spins(modulo(i - 1, side), j) &
                  + spins(i, modulo(j + 1, side)) + spins(i, modulo(j - 1, side))
          call random_number(chance)
          if (chance < exp(-2*spins(i, j)*field/temperature)) spins(i, j) = -spins(i, j)
        end do
      end do
      magnetisation = magnetisation + abs(sum(spins))/real(side*side*sweeps, 8)
    end do
    write (unit) temperature, magnetisation
  end do

  rewind (unit)
  do step = 1, 6
    read (unit) temperature, magnetisation
    print '(f5.2, es25.17)', temperature, magnetisation
  end do
end program ising
