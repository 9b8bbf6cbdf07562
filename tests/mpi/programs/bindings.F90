! Calls of each kind that the Fortran bindings tell apart, by `use mpi` or by mpif.h.
program bindings
#ifdef BY_HEADER
  implicit none
  include 'mpif.h'
#else
  use mpi
  implicit none
#endif
  integer, parameter :: world = MPI_COMM_WORLD
  integer :: rank, ranks, error, out, number, i, grid, op, column, place(2), dims(2)
  integer :: requests(2), indices(2), status(MPI_STATUS_SIZE), statuses(MPI_STATUS_SIZE, 2)
  integer(MPI_ADDRESS_KIND) :: lower, extent
  real(8) :: field(3, 4), located(2)
  complex :: wave
  logical :: flag, periods(2)
  character(MPI_MAX_LIBRARY_VERSION_STRING + MPI_MAX_ERROR_STRING) :: text
  integer, parameter :: types(*) = [MPI_CHARACTER, MPI_LOGICAL, MPI_INTEGER, MPI_INTEGER1, &
    MPI_INTEGER2, MPI_INTEGER4, MPI_INTEGER8, MPI_REAL, MPI_REAL4, MPI_REAL8, MPI_REAL16, &
    MPI_DOUBLE_PRECISION, MPI_COMPLEX, MPI_COMPLEX8, MPI_COMPLEX16, MPI_DOUBLE_COMPLEX, &
    MPI_2INTEGER, MPI_2REAL, MPI_2DOUBLE_PRECISION]
  external :: join_digits

  call MPI_Init_thread(MPI_THREAD_FUNNELED, number, error)
  call MPI_Comm_rank(world, rank, error)
  call MPI_Comm_size(world, ranks, error)
  write (text, '(a,i0)') 'out.', rank
  open (newunit=out, file=text)
  write (out, *) number >= MPI_THREAD_FUNNELED, error, MPI_Wtime() >= 0, MPI_Wtick() > 0
  do i = 1, size(types)
    call MPI_Type_size(types(i), number, error)
    write (out, *) number
  end do

  call MPI_Get_processor_name(text, number, error)
  write (out, *) number == len_trim(text)
  call MPI_Error_string(MPI_ERR_TAG, text, number, error)
  write (out, *) number == len_trim(text)
  call MPI_Comm_get_attr(world, MPI_TAG_UB, extent, flag, error)
  write (out, *) flag, extent >= 32767
  write (text, *) 'from', rank
  call MPI_Bcast(text, len(text), MPI_CHARACTER, 1, world, error)
  write (out, *) trim(text)

  field = reshape([(100*rank + i, i=1, 12)], shape(field))
  call MPI_Type_vector(4, 1, 3, MPI_DOUBLE_PRECISION, column, error)
  call MPI_Type_commit(column, error)
  call MPI_Type_get_extent(column, lower, extent, error)
  write (out, *) lower, extent
  do i = 1, 4
    requests(1) = MPI_REQUEST_NULL
    call MPI_Irecv(field(1, 1), 1, column, MPI_ANY_SOURCE, i, world, requests(2), error)
    call MPI_Send(field(3, 1), 1, column, mod(rank + 1, ranks), i, world, error)
    do while (requests(2) /= MPI_REQUEST_NULL)
      if (i == 1) call MPI_Waitany(2, requests, indices(1), status, error)
      if (i == 2) call MPI_Testany(2, requests, indices(1), flag, MPI_STATUS_IGNORE, error)
      if (i == 3) call MPI_Waitsome(2, requests, number, indices, statuses, error)
      if (i == 4) call MPI_Testsome(2, requests, number, indices, MPI_STATUSES_IGNORE, error)
    end do
    write (out, *) indices(1)
  end do
  write (out, *) field, status(MPI_SOURCE), statuses(MPI_TAG, 1)

  located = [mod(rank, 2), rank]
  call MPI_Allreduce(MPI_IN_PLACE, located, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, world, error)
  call MPI_Allreduce(rank == 1, flag, 1, MPI_LOGICAL, MPI_LOR, world, error)
  call MPI_Allreduce(cmplx(rank, 1), wave, 1, MPI_COMPLEX, MPI_PROD, world, error)
  call MPI_Op_create(join_digits, .false., op, error)
  call MPI_Scan(rank + 1, number, 1, MPI_INTEGER, op, world, error)
  write (out, *) located, flag, wave, number

  call MPI_Cart_create(world, 2, [1, ranks], [.false., .true.], .false., grid, error)
  call MPI_Cart_get(grid, 2, dims, periods, place, error)
  write (out, *) dims, periods, place
  call MPI_Finalize(error)
end program

subroutine join_digits(in, inout, count, datatype)
  implicit none
  integer :: count, datatype, in(count), inout(count)
  if (datatype /= 0) inout = in*10**(1 + int(log10(real(inout)))) + inout
end subroutine
