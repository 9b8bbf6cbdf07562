! The Fortran library's part of libraries.cpp: its random numbers, and units that stay open.
function fortran_round(rank, round) bind(c) result(sum)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: rank, round
  real(c_double) :: sum, drawn
  integer, save :: scratch, series
  integer :: seeds, i
  character(32) :: name

  if (round == 0) then
    call random_seed(size=seeds)
    call random_seed(put=[(rank + i, i=1, seeds)])
    open (newunit=scratch, status='scratch', access='direct', recl=8)
    write (name, '(a,i0)') 'series.', rank
    open (newunit=series, file=name, status='new', form='unformatted')
  end if
  call random_number(drawn)
  write (scratch, rec=round + 1) drawn
  flush (scratch)
  read (scratch, rec=round/2 + 1) sum
  sum = sum + drawn
  write (series) round, sum
  if (mod(round, 7) == rank) flush (series)
end function
