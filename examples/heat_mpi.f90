! Heat on a square plate, in plain MPI. Nothing here knows of Polder, or of faults.
!
!   polder-mpifort -O2 heat_mpi.f90 -o heat
!   polder run --shape 2x3 --local 6 --dir job -- ./heat [CELLS [STEPS]]
program heat
  use mpi
  implicit none
  integer :: rank, ranks, line, left, right, cells, steps, step, first, last, error
  real(8), allocatable :: now(:, :), next(:, :)
  real(8) :: hottest

  call MPI_Init(error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.false.], .false., line, error)
  call MPI_Comm_rank(line, rank, error)
  call MPI_Cart_shift(line, 0, 1, left, right, error)
  cells = argument(1, 128)
  steps = argument(2, 500)
  first = rank*cells/ranks + 1
  last = (rank + 1)*cells/ranks
  allocate (now(0:cells + 1, first - 1:last + 1), next(cells, first:last), source=0d0)

  do step = 1, steps
    if (first <= cells/2 .and. cells/2 <= last) now(cells/2, cells/2) = now(cells/2, cells/2) + 100
    call shift(last, right, first - 1, left)
    call shift(first, left, last + 1, right)
    next = (now(1:cells, first:last) + now(0:cells - 1, first:last) + now(2:, first:last) &
            + now(1:cells, first - 1:last - 1) + now(1:cells, first + 1:))/5
    now(1:cells, first:last) = next
  end do

  call MPI_Reduce(maxval(next), hottest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, 0, line, error)
  if (rank == 0) print '(a, g0)', 'hottest ', hottest
  call MPI_Finalize(error)

contains

  subroutine shift(column, to, halo, from)
    integer, intent(in) :: column, to, halo, from
    call MPI_Sendrecv(now(1, column), cells, MPI_DOUBLE_PRECISION, to, 0, now(1, halo), cells, &
                      MPI_DOUBLE_PRECISION, from, 0, line, MPI_STATUS_IGNORE, error)
  end subroutine

  integer function argument(place, default)
    integer, intent(in) :: place, default
    character(32) :: text
    argument = default
    call get_command_argument(place, text)
    if (text /= '') read (text, *) argument
  end function
end program
